# IW1: A title's zone is dropped

State: fixed

**Found by** the independent tester `ingest-second`, a model. `Times (Pacific Time)` and `Time (-0500)` were stored in
the zone of the region.

**Cause.** The new pattern for mentions knew fewer spellings than the parser of labels.

**Fix.** A bracket or an offset after a word for time goes through that parser too.

**Test.** `tests/ingest/test_titles.py::test_mention_needs_its_option`
