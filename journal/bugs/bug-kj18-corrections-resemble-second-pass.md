# KJ18: Corrections after the first pass of the repeated hour are stored in the second

State: open

The journal admitted it, in [repeated-hour.md](../repeated-hour.md).

**Cause.** Local times that end the first pass and start again at the hour's first row are both passes in order. Corrections in that position have the same bytes, and can arrive at the same time.

**Options.** Requiring a whole second pass, or rows after the hour, would reject each live post and each file that ends within the second pass, to protect an input that ends at exactly that row. `max_delay` cannot help, since a correction is late. Only a UTC offset proves the pass.

**Test.** tests/ingest/test_unstated_meanings.py: the expected failure `test_correction_after_the_first_pass_is_not_stored_in_the_second`.
