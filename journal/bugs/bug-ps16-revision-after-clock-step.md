# PS16: A revision is dropped after the clock has gone back

State: fixed

Found by the independent tester `review`, a model. The revision 20 was acknowledged, and 10 stayed.

**Cause.** The source time was the wall clock.

**Fix.** Each source time exceeds the highest one that the store has of that source.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/sources/test_source_model.py: `test_store_equals_the_model`.
