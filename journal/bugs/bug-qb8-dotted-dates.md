# QB8: Dotted dates with the month first are stored in wrong months

State: fixed

Found by the independent tester `connectors`, a model. March 1 to 12 went into 12 months.

**Cause.** Dots always meant that the day is first.

**Fix.** An input that also has a date such as 03.13.2025 is refused until `--date-order` is set.

**Cost.** One such typing error refuses its input, as with slashes.

**Test.** tests/ingest/test_mappings.py: `test_dotted_dates_with_the_month_first_need_the_date_order`.
