# QH3: A token keeps working after its whole setting is deleted

State: fixed

Found by the independent tester `consent`, a model, in the fixes of MB4, MB6 and MB8.

**Cause.** The file is then invalid, and its revocations covered only the settings that it still named.

**Fix.** They cover all three settings. Only an operator token that follows from the peer key needs no line.

**Cost.** None.

**Test.** tests/membership/test_site_faults.py: `test_token_whose_whole_setting_is_deleted_is_revoked`.
