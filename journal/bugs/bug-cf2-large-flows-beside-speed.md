# CF2: Beside another target, flows above 250 count as missing

State: fixed

Found by the independent tester `settings`, a model. A storm at a speed site with 15-minute intervals was `undecided`,
with an interval of 57 to 100 km/h for 60.

**Cause.** The limit for speeds and occupancies also applied to flows.

**Fix.** Such a flow is missing only above 30,000, or if it is a common error code.

**Test.** tests/history/test_history.py: `test_large_flow_beside_another_target_is_kept_unless_it_is_an_error_code`. It fails on the parent of the fix.
