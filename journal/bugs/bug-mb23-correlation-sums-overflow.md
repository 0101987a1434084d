# MB23: A very long `average_interval` overflows the correlation sums

State: fixed

Found as a lead by the independent tester `edges`, a model, who read the code. A test of the engine or the model then showed it; no script of real processes did.

**Cause.** A single block summed all rows since the last change of the serving weights without decay, and saved the sums as float16. It also kept those rows in memory.

**Fix.** The rows are summed, with their decay, after at most 1,024 batches.

**Cost.** None. The default interval has 512.

**Test.** tests/model/test_divergence.py: `test_correlation_sums_fit_their_saved_type_at_any_average_interval`.
