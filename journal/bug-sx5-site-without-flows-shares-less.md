# SX5: a site without flows shared less, and did not say so

State: partly fixed

Found by the independent tester `serving-changes`, a model: no nonzero gradient, with the mode `joint` and no problem.

**Cause.** That is the safe default of [SV18](bug-sv18-sites-without-flows.md).

**Fix.** The status reports `sharing_restricted`, with the setting that lifts it. The restriction itself is deliberate and stays,
so the tester's script still fails.

**Test.** `test_site_without_flows_reports_that_it_shares_less`.
