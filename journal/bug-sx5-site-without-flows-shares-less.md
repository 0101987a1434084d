# SX5: a site without flows shared less, and did not say so

State: fixed

Found by the independent tester `serving-changes`, a model: no nonzero gradient, with the mode `joint` and no problem.

**Cause.** That is the safe default of [SV18](bug-sv18-sites-without-flows.md).

**Fix.** The status reports `sharing_restricted`, with the setting that lifts it.

**Test.** `test_site_without_flows_reports_that_it_shares_less`.
