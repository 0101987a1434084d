# QL5: The zeros of a replaced template are stored

State: fixed

Found by the independent tester `feeds`, a model, in the fix of QJ1. A feed created the file of the next quarter hour with zeros, replaced it by one reading, and stopped. The site stored 13 zeros. Release 0.7.0 stores none.

**Cause.** A file with only future zeros was held like any other waiting file, and so outlived its replacement.

**Fix.** Such a file is held only if its zeros span at most 3 minutes, or end by its modification time.

**Cost.** If the site's clock is behind, a longer file of measured zeros is lost without a report when it is replaced before its time, unless its modification time comes from the feed's clock.

**Test.** tests/sources/test_ambiguous_inputs.py: `test_replaced_file_of_future_zeros_is_held_unless_it_may_be_a_template`.
