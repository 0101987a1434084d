# QH7: A removal beside a typing error does not outlast a restore of the registrar

State: fixed

Found by the independent tester `consent`, a model, in the fixes of MB6, MB9 and MB12.

**Cause.** site.toml kept the approval, and the next file that listed the certificate ended the restriction.

**Fix.** The restriction keeps the certificates that it has dropped, until site.toml has lost their approvals. That of a read-only directory also supplies its withdrawals.

**Cost.** None.

**Test.** tests/membership/test_site_faults.py: `test_removal_beside_a_typing_error_outlasts_a_restore_of_the_registrar`.
