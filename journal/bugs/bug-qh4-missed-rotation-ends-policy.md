# QH4: A policy does not approve a neighbor whose rotation the site has missed

State: fixed

Found by the independent tester `consent`, a model, in the fixes of MB4, MB6 and MB8.

**Cause.** The site took the loss of all keys that it knew for a removal, which the publisher had never stated.

**Fix.** The site records by itself only the withdrawals that the file does not state.

**Cost.** None.

**Test.** tests/membership/test_site_faults.py: `test_policy_approves_a_neighbor_whose_whole_rotation_the_site_has_missed`.
