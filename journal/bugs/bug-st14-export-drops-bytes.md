# ST14: `site export` omits rows under `PYTHONUNBUFFERED=1`

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** exit status 0 with 151,186 of 216,001 lines, after a signal or on a full disk.
- **Cause:** stdout is then a raw file, whose `write` may take only a prefix. The result was ignored.
- **Fix:** the export writes until all bytes are taken, and flushes. No other command writes to the binary stream.
- **Test:** `test_short_writes_lose_no_bytes` in tests/ingest/test_csv_export.py.
