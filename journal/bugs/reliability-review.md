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

## On a running site
The site had 24 detectors of PEMS04, with earlier faults at 7 of them. Release 0.6.0 received its first 3 weeks, and it kept its steps through the upgrade.
- A halved, a doubled and a stuck detector were listed and discounted, and the list was the same after a kill. The start times were up to 15 minutes early.
- Of two swapped detectors, only one was doubted. The other's flow fell by 82% together with its occupancy, and was followed without a flag.
- A queue that moved upstream, a closure with a detour, a holiday and a night with 0 to 2 vehicles were followed, without a doubt.
- The export had all 170,705 flows unchanged.
- The long reason pushed the dashboard's column of start times out of view.
