# ST3: a restore over one damaged page discards all later readings

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** 72,000 intact readings were absent after a restore with exit status 0.
- **Cause:** The restore read a damaged store through LMDB, and so nothing of one that failed its check at opening.
- **Fix:** `page_scan.py` reads the pages itself. The main tree, or else the free list, tells which are live; checksums tell which values
  are intact. `salvage.py` copies those to a new store, and names what is lost. It asks for no consent, because it drops nothing readable
  and keeps the old file. A first version took the padding of a large value for zeros, and lost 19 chunks behind a zeroed leaf: LMDB does
  not clear reused pages.
- **Test:** tests/storage/test_salvage.py.
