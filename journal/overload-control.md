# Slowing training instead of collapsing it

## Problem
Once requests had priority, training collapsed when CPU was short: on 6 cores a prototype saved 46% of its steps, used 2%
of its neighbors and applied 4% of its gradients. A missed step expired the site at its neighbors, each such change made
them recompute, and a gradient needs steps of both ends. [pacing.md](pacing.md) had shed whole steps.

## Method
`simulation/overload` runs production engines on a round-robin processor with Linux's 3 ms slice, from which serving's
share is subtracted. Its costs come from [step-cost.md](step-cost.md). The feed posts to every site within 2 s of each
minute, at 17 ms per site with the features. `experiments/overload_controllers.py` runs 40 sites for one minute, with the
cores scaled to match 400. It is deterministic, so each cell is one run. The table predates the rule for prompt starts,
which moved the shipped row by at most 1 point down to 4 cores.

Each cell has, in percent: the slowest site's updates; neighbors used; gradients applied per update and neighbor; and
then the forecasts per site and minute. Serving takes 1.9 cores.

| Variant | 8 cores | 6 | 5 | 4 | 3.5 |
|---|---|---|---|---|---|
| **Shipped** | 98, 99.9, 99; 6 | 92, 96.3, 97; 8 | 86, 92.5, 97; 7 | 28, 88.4, 95; 5 | 3, 1.5, 0; 35 |
| No shedding | 100, 98.6, 100; 8 | 98, 90.5, 96; 10 | 74, 7.4, 36; 74 | 53, 0, 4; 29 | 43, 0, 0; 13 |
| Random batches | 98, 99.9, 99; 6 | 91, 96.6, 96; 7 | 85, 93.4, 95; 5 | 27, 86.2, 31; 6 | 2, 1.2, 0; 37 |
| Every 2nd, 4th, 8th batch | 98, 99.9, 99; 6 | 92, 96.1, 97; 8 | 85, 92.6, 95; 7 | 21, 89.6, 32; 4 | 6, 2.0, 0; 34 |
| Lateness only of the save | 99, 98.6, 100; 7 | 93, 91.5, 95; 10 | 84, 86.1, 90; 11 | 14, 79.1, 72; 10 | 7, 4.9, 0; 45 |
| The same, share proportional to it | 96, 99.9, 98; 6 | 92, 97.4, 98; 7 | 76, 90.9, 88; 11 | 15, 81.9, 14; 11 | 3, 2.2, 0; 53 |
| The same, additive rise and multiplicative fall | 96, 99.7, 100; 7 | 91, 95.3, 97; 8 | 87, 91.0, 95; 8 | 18, 55.6, 42; 30 | 2, 2.3, 0; 52 |
| No reserve | 95, 99.9, 99; 6 | 89, 96.9, 98; 7 | 83, 92.8, 97; 7 | 28, 88.4, 96; 5 | 4, 2.0, 0; 36 |
| Joint forecasts however late | 98, 99.9, 99; 6 | 92, 96.5, 98; 8 | 85, 91.3, 96; 10 | 22, 85.0, 87; 10 | 5, 2.7, 0; 52 |
| No damping of flapping neighbors | as shipped | as shipped | as shipped | as shipped | 4, 1.0, 0; 38 |
| Shipped, without posts | 100, 100, 100; 6 | 100, 100, 100; 6 | 94, 99.9, 99; 6 | 23, 95.7, 85; 6 | 5, 1.7, 0; 39 |
| Shipped, posts 7 ms cheaper | 99, 100, 100; 6 | 95, 99.1, 98; 7 | 87, 94.6, 97; 7 | 22, 89.5, 82; 5 | 3, 1.7, 0; 37 |
| Shipped, late posts deferred by up to 3.5 s | 100, 100, 100; 7 | 94, 99.5, 97; 8 | 82, 92.0, 95; 8 | 26, 82.1, 93; 10 | 3, 1.6, 0; 37 |

## Decisions
- **Every third batch is kept longest.** A gradient applies within 3 steps, and only in an update. With every 4th batch, only
  those arrive in time whose sender has the earlier phase. An extra step for them would save weights and cost as much as the
  third. 3 is also coprime to the cycle of 8 batches, so a shedding site still sees every sample.
- **The start's lateness limits the current step, and the save's sets the share.** A share takes two steps to act, and lateness
  rises steeply near saturation, so every controller on the save alone oscillated.
- **A step that starts promptly counts a third.** Otherwise an idle site with 5,000 detectors, or with a commit of 160 ms, shed for good.
- **A reserve outlasts bursts.** On a live region, lateness was back at 0.01 periods 2 s after the posts, while the share needed 3 s more.
  [late-steps.md](late-steps.md) has the form that replaced it.
- **An overrun site computes no joint forecast.** It would expire unpublished, and these forecasts took up to 0.8 cores of a backlog.
- **An expired forecast becomes the fallback,** without a recomputation. An input that would expire before the next step gets one
  renewal pass. That changes nothing under overload; on a link with 0.3 s of delay, 93.5% of neighbors are used against 91.2% in 0.4.0.
- **Lateness counts from the time planned one step earlier.** The first version used the current region clock, and the fuzz test
  showed that a neighbor's clock jumps made a healthy site shed (P8).

## What failed
- **Damping every flapping neighbor.** On a link with 0.6 s of delay it cut neighbor use from 56% to 17% (`experiments/slow_links.py`).
  It now applies only while the site sheds. We expected it to end the collapse. Alone it halved the forecasts there, but beside
  the rule for overrun sites it adds little.
- **Changing live embeddings only every 5 s, at all sites together** (commit 2bddbbb). It saved 2 forecasts a minute and 1 point of neighbor use on
  6 cores. But a tag then no longer names the weights and readings behind an embedding, which the harness recomputes (P3).
- **Training on a batch because it was encoded.** Neighbors expect it, but it delayed the reaction by two steps: 96.4% of neighbors against 99.0%.
- **Processor sharing as the machine's model** stretched each step over the whole backlog, which a 3 ms slice does not.

## What remains
The posts. They take 8.4 CPU-seconds in about 2 s at the steps' priority, so on 5 cores forecasts are local-only for about 4 s of each
minute, and the target of 97% is missed. `experiments/deferred_posts.patch` lets a late post sleep once. With 133 live sites on 2 cores of a busy
machine it raised neighbor use from 90.3 and 87.2% to 93.2 and 94.4%, but clients' posts timed out, so it is not in `src/`.
Below 3.6 cores, steps without updates do not fit either.
