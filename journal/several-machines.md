# 0.7.0 on several machines

## Questions

0.7.0 has only run on one machine. These are the questions that one machine cannot answer.

| | Question | Why one machine is not enough | Smallest cluster |
|---|---|---|---|
| A | Do P1 to P9 hold with the new step record and reading store through real power losses, with separate clocks, and for a hub of 150 neighbors behind an MTU of 1500 with delay and loss? | The local power loss is a copy of a loop device, all sites share one clock, and the local delay line is our own code. | A machine per replica of the hub, a few for the other sites, and enough clients that their tunnels are no queue |
| B | Where does the time go in the national load when each large site has its own machine? | On one machine the hub competes with 399 sites and the clients, so its own limit is hidden. | 8 cores for the hub, 4 per city, and about 50 each for the small sites and the clients |
| C | Is the cost per site flat from 400 to 4,000 sites, and what breaks first beyond that? | 4,000 sites need 240 GB. | 10 and then 100 machines of one core |

The first attempt at C saturated its one-core machines, so it is repeated on machines of two cores, 100 for 4,000 sites and 10 for 400. A is repeated on the
last commit, at the full 100,000 requests/s, which needs the client machines and small sites' machines of B.
