# MB17: Pending links, an unblock, a restored manifest and a restored maintainer's key

State: fixed

Found by the independent tester `alliance`, a model (`alliance/qualify_drops_pending_links.py`, `block_loses_rotation.py`, `restore_keeps_outdated_manifest.py`, `restored_maintainer_key.py`).

**Cause.** Qualifying ids renamed only the manifest's links. A blocked neighbor's approval did not follow its endorsed key. The poller compared only the file's digest. The error named a remedy that sites refuse.

**Fix.** Waiting links are renamed too. Approvals follow endorsements during a block. The poller also compares the installed revision, and a restore clears the digest. The error names `rotate-key --stolen`, and `rotate-key` asks for a new copy.

**Cost.** None.

**Test.** tests/membership/test_registrar_faults.py: `test_waiting_links_follow_qualified_ids`. tests/membership/test_site_faults.py: `test_unblock_resumes_the_exchange_after_a_rotation`, `test_restored_manifest_is_replaced_by_the_published_one`. The message has only the script.
