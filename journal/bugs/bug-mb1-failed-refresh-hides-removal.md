# MB1: One failed refresh hides a removal

State: fixed

Found by the independent tester `alliance`, a model (`alliance/mirror_hides_failed_refresh.py`, `mirror_hides_full_disk.py`, `lagging_backend_hides_revision.py`). The site kept sending to a removed member, and reported nothing.

**Cause.** The poll discarded the file that it had seen, and the refresh downloaded again. Any valid file, even the applied one, then counted as a success, after which the poller never repeated the same work.

**Fix.** The poller keeps each new file and passes it to the refresh, until a refresh has judged it. It does so while no URL answers too. A valid file no longer excuses a failed write.
A site whose directory is read-only, which was a lead of the tester, saves the listed certificates in `state/membership.toml`, and sends only to those.

**Cost.** The server holds up to 8 unapplied files in memory, usually one of 18 KB. It checks one more file's version.

**Test.** tests/membership/test_site_faults.py: `test_file_that_only_the_poll_has_seen_is_applied`, `test_failed_refresh_is_reported_and_repeated_without_any_url`, `test_valid_file_of_a_mirror_hides_no_failed_write`, `test_site_in_a_read_only_directory_applies_a_removal`. test_random_faults.py is the family's seeded test.

**Rejected.** Only repeating the refresh until the digests match. Behind two backends that take turns, the poll can always reach the new one and the refresh the old one.
