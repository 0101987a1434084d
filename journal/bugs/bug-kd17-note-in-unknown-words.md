# KD17: A long table is read by the defaults if its note has unknown words

State: partly fixed

The documents of 0.7.0 admitted it. Its times or values are then stored wrongly.

**Cause.** A note refuses a long table only if it resembles a zone or a unit, and any other text may be a title.

**Fix.** A note on end times, such as `Interval ending`, now refuses a table that does not state the position of its times.

**Still open.** A statement in a language that the hints lack. Letting any note refuse a long table was tried, and dropped. It refuses every local-time or unitless table with a title or a footer, including feeds that work today, and failed 33 tests of ordinary tables and notes.

**Cost.** Such a table needs `--time-position`, or `--ignore-notes`.

**Test.** tests/ingest/test_unstated_meanings.py: `test_note_on_end_times_needs_the_time_position`, and the expected failure `test_rate_that_a_note_states_in_unknown_words_is_not_stored_as_a_count`.
