# QB6: A mapping with unaligned times rejects the repeated autumn hour

State: fixed

Found by the independent tester `connectors`, a model. Both passes were rejected, although their order showed them.

**Cause.** The mapping refused an ambiguous time before the common rules saw it.

**Fix.** It converts both passes, and leaves the choice to those rules.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/ingest/test_mappings.py: `test_unaligned_local_times_have_both_passes_of_a_repeated_hour`.
