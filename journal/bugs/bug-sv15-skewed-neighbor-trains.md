# SV15: neighbors with a wall clock skew trained on each other

State: fixed

Found by the independent tester `core`, a model: 38 gradients in 20 s from a neighbor in the state `wall_clock_skew`.

**Cause.** Only the admission of live embeddings tested the skew. **Fix.** The receiver buffers no message of such a frame.

**Test.** `test_neighbor_with_a_wall_clock_skew_takes_no_part_in_training`.
