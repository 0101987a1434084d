# MB12: An outdated mirror or a typing error stops removals

State: fixed

Found by the independent tester `alliance`, a model (`alliance/outdated_mirror_blocks_revisions.py`, `invalid_settings_block_removal.py`).

**Cause.** The refresh ended at the first partly refused file. A removal took effect only by rewriting site.toml.

**Fix.** The refresh applies all files, and reports on the newest. If it cannot install one, membership.toml gets the listed certificates, and the server sends only to those.

**Cost.** None.

**Test.** tests/membership/test_site_faults.py: `test_partly_refused_file_does_not_hide_a_later_one`, `test_typing_error_stops_no_removal_revocation_or_block`.
