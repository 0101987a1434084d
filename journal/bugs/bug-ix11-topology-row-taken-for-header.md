# IX11: A topology row is taken for a second header

State: fixed

**Found by** the independent tester `ingest-changes`, a model. A row with `Loop` and `Operator` in ignored columns was
refused.

**Cause.** The fix of IN12 scored all cells of a row as labels.

**Fix.** Unless an id cell is itself a label, only exact names such as `detector_id` count.

**Tests.** `tests/region/test_topology_files.py` (`test_role_words_*`).
