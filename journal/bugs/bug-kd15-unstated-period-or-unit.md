# KD15: A row that states no period or unit is read by the defaults

State: open

The documents of 0.7.0 admitted it. A few 5-minute totals are stored as minutes, a rate under the API's names as a count, and a speed in mph as km/h.

**Cause.** A correct input has the same bytes: the API defines a row as the count of one interval, in the region's units.

**Attempts.** No rule on one input can tell the two apart, so a fix must refuse the correct input too. Requiring a period or a unit would refuse every post that follows the documented API. Applying the test for multiples of 3600 / period to the API's names was tried: it refuses a correct feed that scales a sample, and an export no longer imports. A whole feed of another period is still noticed and left out of the forecasts; see [stated-periods.md](../stated-periods.md).

**Test.** tests/ingest/test_unstated_meanings.py: the expected failure `test_post_without_its_period_or_unit_is_not_stored_as_the_count_of_a_minute`.
