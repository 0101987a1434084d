# QH8: A stolen key can enroll again if its thief has rotated it

State: fixed

Found by the independent tester `consent`, a model, in the fixes of MB6, MB9 and MB12.

**Cause.** `region revoke` recorded only the listed certificates.

**Fix.** The registrar and `region add` record each certificate that a card replaces, and `region revoke` covers those too. The card's endorsements would not do, since the thief can omit them.

**Cost.** None.

**Test.** tests/membership/test_registrar_faults.py: `test_revocation_covers_a_stolen_key_that_its_thief_has_rotated`.
