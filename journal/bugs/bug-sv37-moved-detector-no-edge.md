# SV37: a moved detector left two operators without an edge

State: fixed

Found by the independent tester `membership`, a model: with the receiver's card first, the sites were linked and no neighbors.

**Cause.** Only a new link made neighbors, and this one merely changed an owner.

**Fix.** `region add` also connects the ends of each link with a moved detector.

**Test.** `test_sites_that_a_moved_detector_links_become_neighbors`.
