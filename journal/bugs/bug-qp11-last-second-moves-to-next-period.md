# QP11: `within` stores 07:00:59.999 in the next minute

State: fixed

Found by the independent tester `borders`, a model.

**Cause.** The time was rounded to seconds before it was moved to the start of its period.

**Fix.** An unaligned time loses its fraction first.

**Cost.** One substitution per distinct time.

**Test.** tests/ingest/test_mappings.py: `test_fraction_of_the_last_second_stays_within_its_period`.
