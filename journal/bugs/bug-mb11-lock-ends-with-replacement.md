# MB11: The registrar overwrites a concurrent command

State: fixed

Found by the independent tester `alliance`, a model (`alliance/registrar_overwrites_invitations.py`). A canceled invitation worked.

**Cause.** `lock_file` locks an inode, so replacing the manifest ended the exclusion before the state was written. The locks on a site's and a replica's key had the same gap.

**Fix.** `rename_file`, which every replacement uses, locks the new file first if its thread holds the old one. A separate lock file would not exclude a command of 0.7.0.

**Cost.** None.

**Test.** tests/membership/test_registrar_faults.py: `test_lock_outlasts_the_replacement_of_its_file`.
