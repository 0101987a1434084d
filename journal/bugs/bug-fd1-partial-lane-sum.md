# FD1: a partial sum of lanes

A document with lanes 1 and 2 looks complete, although the next one has lanes 3 and 4 of the same time. A pulled source rejects both kinds from then on, but has already stored the first sum.
Posts and imports have no such memory. `lane_count` prevents it. A full fix would store each lane durably, as the store does with the parts of an interval. See [the review](feeds-review.md).
