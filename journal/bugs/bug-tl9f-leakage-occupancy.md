# TL9F: `leakage` calls every occupancy exact

State: fixed

Found by the independent tester `tools`, a model. Even the unaided attack was 100% exact.

**Cause.** The tolerance was 0.5 for fractions too.

**Fix.** It is half a percent for them.

**Test.** tests/cli/test_evaluate.py: `test_leakage_of_an_occupancy_is_not_exact_without_any_message`.
