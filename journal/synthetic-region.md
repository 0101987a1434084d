# Synthetic region

The problem: 400 sites need 28 days of minute counts within the 60 s of `region create`. Each host
must generate only its own sites, the live feed must continue the history, and queues must still
cross site boundaries.

| Option | Outcome |
|---|---|
| A cell transmission model of the whole region | Not built: it needs every site's state and sequential time steps |
| Independent noise per detector | Not built: neighbors would share no information |
| Closed-form kinematic waves, with every random quantity a hash of seed, detector and time | Kept: 0.32-0.41 s per site (`benchmarks/synthetic_region.py`), and any time range reproduces exactly |

The cost is that demand never causes congestion by itself, and an incident reaches only four links.
Accuracy claims therefore use real data only.

Sites lie on a triangular lattice, whose border lowers the mean degree. Joining a fifth of the
second-nearest pairs in one direction gives degree 5.93-5.96 and diameter 29 at 400 sites.
