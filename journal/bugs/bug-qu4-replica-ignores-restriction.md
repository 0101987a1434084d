# QU4: A site with replicas sends to neighbors that it should withhold from

State: fixed

Found by the independent tester `values`, a model (`values/recovered_replica.py`). A recovered replica with no recipient in membership.toml connected to its neighbor while the registrar was down.
The same held for the removals of a refused revision, as far as site.toml still approved them.

**Cause.** Applying the committed access selected the peers from site.toml alone. The worker of any site did the same while it prepared a history, after a rejected configuration, and for a new block.

**Fix.** Those paths share one function, which selects the peers and then applies the restriction. The worker takes the restriction from the new configuration.

**Cost.** Each load selects the peers once more.

**Test.** `test_restriction_outlasts_a_change_of_access_and_ends_beside_an_invalid_file` in tests/membership/test_site_faults.py. `test_recovered_replica_awaits_a_poll_like_a_restored_site`
had passed because every start is briefly local-only; it now checks the connection, and failed before this fix.
