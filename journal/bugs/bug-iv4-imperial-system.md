# IV4: `Units: Imperial system` stores mph as km/h

State: fixed

**Found by** the independent tester `ingest-third`, a model. No option was asked for.

**Cause.** IW5's fix ignored `imperial` before any word.

**Fix.** That exception is undone.

**Test.** `tests/ingest/test_titles.py::test_mention_needs_its_option`
