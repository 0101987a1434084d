# QH1: A restored registrar never gets a site's later detectors

State: fixed

Found by the independent tester `consent`, a model, in the fixes of MB4, MB6 and MB8.

**Cause.** The site compared its card with the published one only after it had accepted the revision, which other detectors prevent.

**Fix.** It also compares after a refusal, unless its card is from a backup or its key is not listed.

**Cost.** None.

**Test.** tests/membership/test_registrar_faults.py: `test_site_sends_a_restored_registrar_its_later_detectors`.
