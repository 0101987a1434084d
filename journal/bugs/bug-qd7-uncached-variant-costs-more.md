# QD7: A small request in an uncached variant costs 3 to 4 times as much

State: open

Found by the independent tester `outputs`, a model. `outputs/variants_cost.py` measured 263 µs of CPU time instead of 60 for 3 of 20,000 detectors, on a busy machine. The goal is at most twice.

**Cause.** Each such request builds and renders a temporary layout.

**Fix.** None yet.

**Test.** tests/server/test_variant_cost.py is expected to fail. It counts calls, since times vary.
