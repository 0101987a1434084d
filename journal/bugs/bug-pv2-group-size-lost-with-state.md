# PV2: a change of `group_size` was lost with the state

State: fixed

**Cause.** A site without a current ledger withheld the past only if the manifest might have had a revision. `group_size` is a setting, so changing it makes none.
A checkpoint of 0.6.0 has no ledger either.

**Fix.** After every loss, restore or upgrade, the site sends for earlier times only [the pools that its ledger has](../pool-ledger.md). The guess from revisions is deleted.

**Test.** `test_site_withholds_the_past_whose_pools_it_does_not_know`, with both group sizes.
