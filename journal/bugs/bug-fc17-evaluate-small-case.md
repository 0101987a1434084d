# FC17: `evaluate --case small` crashes

State: fixed

Found by the independent tester `values`, a model. It ended with a KeyError after the whole backtest.

**Cause.** The report looked the small sites up in the original manifest.

**Fix.** It uses the manifests of the case.

**Test.** tests/cli/test_evaluate.py: `test_small_case_reports_the_gain_of_its_small_sites`.
