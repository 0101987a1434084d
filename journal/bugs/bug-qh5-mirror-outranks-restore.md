# QH5: A mirror's file from before a registrar's restore replaces the current one

State: fixed

Found by the independent tester `consent`, a model, in the fixes of MB4, MB6 and MB8.

**Cause.** A higher revision was newer whatever its signature's time.

**Fix.** It outweighs a later signature only if that is in the future, as after a wrong clock.

**Cost.** If the maintainer's clock goes back and the directory is new, sites refuse its files until that clock has passed the last signature.

**Test.** tests/membership/test_registrar_faults.py: `test_higher_revision_with_an_earlier_signature_needs_a_wrong_clock`.
