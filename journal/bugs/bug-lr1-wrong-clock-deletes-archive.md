# LR1: a clock that is briefly ahead deletes the forecast archive

State: fixed

- **Found by** the independent tester `longrun`, a model.
- **Symptom.** After a start two years ahead, with one reading of that date, 0 of 4 archived forecasts were left (`wrong_clock_deletes_archive.py`,
  which now passes). The gain report's totals were deleted too. 0.5.0 has it.
- **Cause.** One reading was the only evidence for the date, as in ST37.
- **Fix.** A gap of over a day between a table's rows does not count toward their age.
- **Cost.** After an outage of over a day, older forecasts stay that much longer, within `archive_max_megabytes`.
- **Tests.** `test_clock_that_the_feed_shares_expires_nothing_by_a_jump` and
  `test_forecasts_before_an_outage_expire_once_archive_days_have_followed`, both seen to fail.
