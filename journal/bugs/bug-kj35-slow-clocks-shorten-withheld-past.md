# KJ35: A lost site among slow clocks sends a second pool

State: open

The limit of [PV6](bug-pv6-slow-clock-shortens-withheld-past.md), listed by the review of known bugs, a model.

**Cause.** A lost or restored site withholds the times up to the latest clock or record that it can see. If its own clock is behind, no answering neighbor remembers its last step, and those neighbors' clocks are behind too, nothing shows the later times that it has sent.

**Why it stays open.** The site's disk, clocks and frames equal those of a site that was lost at the earlier time, with right clocks. That one must send its live embeddings, so this one does. Readings do not separate the cases: a lost disk has none,
and a refilled one refuses those after its clock. A neighbor that remembers the later steps ends it at its first Hello, [before it gets an embedding](bug-mb3-replaced-site-sends-second-pool.md). So only a neighbor that has lost its own record too, or two that collude, can have both pools.

**Test.** The expected failure `test_lost_site_withholds_its_past_although_all_clocks_are_behind` in tests/engine/test_sent_pools.py.
