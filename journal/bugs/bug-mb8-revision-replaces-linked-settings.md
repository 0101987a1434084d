# MB8: A revoked token keeps working behind a link, or beside a typing error

State: fixed

Found by the independent tester `alliance`, a model (`alliance/revision_replaces_linked_settings.py`). The token got 200 for 60 s, and now gets 401 at once.

**Cause.** Every revision rewrote site.toml, which replaced a symbolic link. An invalid file kept all previous tokens.

**Fix.** site.toml is written only if an approval changes, and then through its link. The server also watches the target's directory. An invalid file revokes the tokens and approvals that its text lacks, and adds its blocks. The fix of OV1 ended the case of a stalled disk.

**Cost.** An operator who replaces a token beside a typing error has neither until the file is valid. A busy directory of the target causes needless checks of the files' versions.

**Test.** tests/membership/test_site_faults.py: `test_linked_settings_stay_linked`, `test_typing_error_stops_no_removal_revocation_or_block`.

**Failed attempt.** The first fix wrote through every link, and so overwrote a shared manifest and a shared certificate (QC9).
