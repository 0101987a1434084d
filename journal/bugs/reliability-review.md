# Review of the reliability check

## A real event made its own site count as faulty
The odds for masking a reading depend on how often the block's other detectors are doubted. That share included the ongoing doubts.
So one real event at several detectors raised it until they were all masked, at a site without any fault.

| Share of the event's readings that is masked | Before | After |
|---|---|---|
| Invented flows, 3 days of history: a detour raises 4 of 16 detectors by 80% for 10 hours | 67% | 0% |
| METR-LA, 3 sites, 21 days: 6 of 20 speeds halve for 18 hours | 22%, 7%, 15% | 0%, 0%, 0% |
| The same after 5 days | 76%, 56%, 57% | 0%, 40%, 0% |

The remaining 40% is at a site whose first judged day had other doubts.

The share now ends before yesterday. An episode is masked for at most a day, so none can count toward its own limit. A share that is fixed at each
episode's onset would react sooner, but the detectors of one event begin at different times, and their episodes end and restart.
The cost is that a site which becomes faulty gets its masks 1 to 2 days later, and a new site after 5 days. It has the flags and the intervals meanwhile.

`score_case.py last NETWORK corrupt 0` hardly changes: 3.303 to 3.304 on METR-LA, 3.975 to 3.973 on AMSTERDAM, and 20.592 to 20.595 on PEMS04.
The freshness probes of the benchmarks were such an event too: at invented sites with 3 days of history, 128 of 170 probes were masked, and now none.

## A daily change was masked every day
At a site with many faults, each day of a recurring change began a new episode, so the limit of a day never applied. Masked readings were not learned either.
The trial halves 3 of 24 detectors from 09:00 to 16:00 for 24 days, while 16 others are often wrong. The errors are those of `score_case.py middle NETWORK corrupt 0`.

| Option | Days with a quarter of it masked: METR-LA; PEMS04 | MAE: METR-LA | AMSTERDAM | PEMS04 | PEMS08 |
|---|---|---|---|---|---|
| Before | 15; 18 | 3.095 | 4.454 | 21.20 | 18.62 |
| The daily summaries include doubted readings, as in the network's training | 10; 8 | 3.102 | 4.458 | 21.21 | 18.52 |
| ... and a residual within 25% of yesterday's is not masked | 2; 2 | 3.113 | 4.472 | | |
| **... within 50%** | 2; 2 | 3.121 | 4.489 | 21.41 | 18.53 |

The two days are the first one, and the first Monday. I chose 50%, because a real jam varies more from day to day than this trial, and following it outranks the error.
On the last span it raises `corrupt` by 0.6 to 1.8 points, since some faults recur by chance. The clean figures are unchanged.

## A test failed on Mondays and Tuesdays
tests/end_to_end/test_disruptions.py put its storm two days before today, after 4 days of history. On a site's first weekend, the neighbors do not confirm that storm,
so its flag is `undecided` and not `disrupted`. That was so before the reliability check too. The test and test_screening.py now have fixed dates, which also fixes their random readings.
With the check, their readings gave no false flag on any of 300 dates. The other tests that assert an empty list of problems have under 3 days of history, so nothing is judged.

## Leakage
The attacker with the known encoder, on 14 days of METR-LA with 600 updates, in the case `whole site`. The other two attacks differ by at most 0.02.
This precedes the rule for recurring changes, and does not attack a reading that is masked after its live message.

| MAE | Clean | `corrupt`, seed 0 | 1 | 2 | 3 |
|---|---|---|---|---|---|
| Unaided | 3.254 | 10.49 | 11.04 | 9.23 | 8.71 |
| With the earlier weights, and without the check | 3.252 | 10.30 | 10.45 | 8.79 | 8.47 |
| With both changes | 3.267 | 10.26 | 10.63 | 8.75 | 8.52 |

## The cost of a first screening
The profile is flat. Of 2.1 CPU s for 128 detectors and 28 days, the matrix products take 0.25 s, and about 60 passes over arrays take the rest.

| Change, with bit-identical results | CPU s of the check on PEMS04 with gaps, on a busy machine |
|---|---|
| Before | 2.06-2.21 |
| A sorting network for the peers' medians, and fewer temporary arrays | 1.89-1.90 |
| ... and replacing NaN without branches, before `arcsinh` | 1.66-1.68 |

`benchmarks.reliability_cost` has no gaps, and its whole screening falls only from 2.9 to 2.5-2.7 s, against 1.0 s without the check.
Chunks of 1,024, 2,048 and 8,192 cells were slower than 4,096. A larger gain needs a compiled kernel, or other results: for example, judging every third bin.

## On a running site
The site had 24 detectors of PEMS04, with earlier faults at 7 of them. Release 0.6.0 received its first 3 weeks, and it kept its steps through the upgrade.
- A halved, a doubled and a stuck detector were listed and discounted, and the list was the same after a kill. The start times were up to 15 minutes early.
- Of two swapped detectors, only one was doubted. The other's flow fell by 82% together with its occupancy, and was followed without a flag.
- A queue that moved upstream, a closure with a detour, a holiday and a night with 0 to 2 vehicles were followed, without a doubt.
- The export had all 170,705 flows unchanged.
- The long reason pushed the dashboard's column of start times out of view.

## Left: a masked probe in `benchmarks.large_site`
Its event `import_old_day` writes a wrong day for 100 detectors, so a site of 200 then has a doubted share of 0.5%. A later freshness probe raises one flow about 27-fold
without its occupancy, and can be masked, which the benchmark reports as a delay of 10 s. On that site's readings, 67 of 67 such probes were masked. None was without the
imported day, or with an occupancy that rises too. The product is right, and the probe should post occupancies.
