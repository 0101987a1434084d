# IV3: A title's zone abbreviation is dropped

State: fixed

**Found by** the independent tester `ingest-third`, a model. Examples are `Times shown are ADT`, `time base: bst` and
`Report date (UTC): ...`.

**Cause.** IW5's exceptions were too wide.

**Fix.** They are undone.

**Test.** `tests/ingest/test_titles.py::test_mention_needs_its_option`
