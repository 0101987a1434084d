# ST25: `--detectors K7,2` deletes two other detectors

State: fixed

- **Found by** the independent tester `operations`, a model.
- **Symptom.** With the detectors `K7`, `2` and `K7,2`, `export` chose the third, and `delete` removed the first two
  (`delete_splits_detector_id.py`).
- **Cause.** Four places split the list, and only two looked for a whole id first. `site plan` had the same fault.
- **Fix.** One function for the commands; the archive has OU2. A list takes CSV quotes, and an ambiguous or empty one is refused.
- **Test.** `tests/cli/test_detector_ids.py`
