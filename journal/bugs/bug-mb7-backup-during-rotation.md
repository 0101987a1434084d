# MB7: The backup that a rotation asks for cannot rejoin

State: fixed

Found by the independent tester `alliance`, a model (`alliance/backup_during_rotation.py`). The restored site answered 503.

**Cause.** The review of a manifest looked only at identity.pem, although the backup had the listed key in identity-next.pem.

**Fix.** A poll or a join that finds only the next key in the manifest finishes the switch. A restored card also takes the published address, so that its next change does not publish the former one.

**Cost.** None.

**Test.** tests/membership/test_site_faults.py: `test_backup_from_during_a_rotation_restores_the_new_key`, `test_restored_site_does_not_publish_its_former_address`.

**Limit.** A backup from before `rotate-certificate` lacks the key, which nothing can repair. The refusal names the remedy.
