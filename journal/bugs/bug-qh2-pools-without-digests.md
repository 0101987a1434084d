# QH2: A correction is not noticed without a neighbor, or during the upgrade

State: fixed

Found by the independent tester `consent`, a model, in the fixes of MB4, MB6 and MB8.

**Cause.** The digests of detectors in no chunk were dropped, while the ledger kept their pools. With no digests at all, the readings counted as unchanged. 24 of 27 past times then got a second value, with a correlation of 0.99 with the correction.

**Fix.** The digests of such detectors stay in the model state. A recorded pool without digests is always blocked.

**Cost.** An upgrade from 0.7.0 withholds the past that the site has sent, and the present interval. docs/privacy.md has the cost of a withheld past.

**Test.** tests/engine/test_sent_values.py: `test_site_without_neighbors_keeps_the_digests_for_their_return`, `test_pools_of_a_release_without_digests_are_not_sent_again`.
