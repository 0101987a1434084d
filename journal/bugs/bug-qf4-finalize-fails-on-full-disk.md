# QF4: On a full disk, `site finalize` fails too

State: fixed

Found by the independent tester `stores`, a model. Posts had used the last page (`stores/finalize_fails_on_full_disk.py`).

**Cause.** Only the map had a reserve, and it is now larger than the disk.

**Fix.** The store preallocates up to 64 MB behind its last page, and refuses additions that would use it, unless the file has as many free pages.

**Cost.** That space. A file system that cannot preallocate has no reserve.

**Test.** tests/storage/readings/test_retention.py: `test_posts_leave_disk_space_for_a_finalization`.
