# IW9: A wide table under `Average Speed Report` is stored as flows

State: fixed

**Found by** the independent tester `ingest-second`, a model. So was one under `Count site 12` and `Speeds in km/h`.

**Cause.** IN21's headings were few, and any word for flow overruled a stated unit.

**Fix.** The heading is added, and a stated unit of another quantity always needs an option.

**Test.** `tests/ingest/test_titles.py::test_wide_table_of_speeds_is_not_stored_as_flows`
