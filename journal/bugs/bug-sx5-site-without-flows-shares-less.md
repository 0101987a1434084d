# SX5: a site without flows shared less, and did not say so

State: documented limit (docs/model.md, "What a neighbor receives")

Found by the independent tester `serving-changes`, a model: no nonzero gradient, with the mode `joint` and no problem.

**Cause.** That is the safe default of [SV18](bug-sv18-sites-without-flows.md).

**Fix.** The status reports `sharing_restricted`, with the setting that lifts it. The tester's script still fails.

**The rest has no fix.** A busy road and one with a single vehicle per interval can report the same speeds. P6 requires withholding those of the
second, and without flows the site has the same input in both cases. Undoing SV18 would leak them silently and for good, which is worse than a
reported loss of accuracy that one setting ends.

**Test.** `test_site_without_flows_reports_that_it_shares_less`. `test_detectors_without_flows_count_as_low_count_ones` tests the rule.
It replaces the expected failure, which demanded the opposite of its first case.
