# QB15: A literal `Z` in `time_format` is read as local time

State: fixed

Found by the independent tester `connectors`, a model. Readings were shifted by an hour.

**Cause.** `strptime` gives such a time no zone.

**Fix.** A format that ends in a literal `Z`, `UTC` or `GMT` gives UTC, unless a zone is stated.

**Cost.** A feed that writes local times with `Z` must state `time_zone`.

**Test.** tests/ingest/test_mappings.py: `test_literal_z_of_a_time_format_is_utc`.
