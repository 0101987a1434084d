# PS11: The Flanders mappings store an outage as a flow of 0

State: fixed

Found by the independent tester `public`, a model. 90 of 4,170 points of a real snapshot were unavailable, and were stored as 0.

**Cause.** `valid` ignored `beschikbaar` and `beschikbaarheidsgraad`.

**Fix.** Both mappings require a detector that was available for the whole minute, as the publisher's schema defines it. The DATEX II mapping now omits values with `dataError` or an equipment fault. The Hong Kong mapping omits the minute from 00:00, which by a public archive's notes carries the previous day's date. MnDOT's DTD has no quality field. No publisher's schema was found for Trafikverket, Fintraffic, Hamburg or MnDOT's extract.

**Cost.** A saved source keeps its copy of a mapping, so it must be saved again.

**Test.** tests/ingest/test_mappings.py: `test_flanders_detector_that_was_unavailable_has_no_reading`.
