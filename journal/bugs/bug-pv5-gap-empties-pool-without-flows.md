# PV5: one gap empties the only pool of a site without flows

State: open

Found by [the review of the pools](pools-review.md#sites-without-flows), which has the figures.

**Cause.** Without flows, every detector counts as a low-count one, and all low-count groups of a chunk form one pool. A pool is sent with all of its members or not at all.

**Not tried.** Several pools of `low_count_group_size` would each outlast more gaps, but would reveal more than the one pool does. That needs a measurement with `splitcast leakage` first.

**Test.** The expected failure `tests/model/test_disclosure.py::test_gap_of_one_detector_leaves_other_low_count_detectors_in_a_pool`.
