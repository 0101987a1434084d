# Lockstep, blocking bounded staleness, or a clock

## Problem
Split learning needs both ends of an edge on the same batch. The usual schedules get that by
waiting, and P8 forbids that one site stalls another. How far does one paused site reach?

## Measurement
`python journal/experiments/step_schedules.py`: 400 sites of the synthetic region, 50 ms one-way
delay, 2 steps/s, the central site paused for 60 s. The clock row is the production engine in the
simulator, with the hash model. The two blocking rows are timing models that lose time only by
waiting. All three are deterministic, so each ran once.

A cell is stalled sites / updates per second, among the other 399 sites, at that time after the
pause begins. A site is stalled if it made no update in the last second.

| Schedule | 0 s | 2 s | 5 s | 10 s | 15 s | 20 s | 30 s | 60 s | 62 s | 70 s | Updates/s in the pause | Slowest site |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Strict lockstep | 0 / 798 | 18 / 742 | 246 / 248 | 399 / 0 | 399 / 0 | 399 / 0 | 399 / 0 | 399 / 0 | 0 / 798 | 0 / 798 | 50 | 0.02 |
| Blocking, staleness 3 | 0 / 798 | 0 / 798 | 18 / 762 | 65 / 668 | 190 / 418 | 304 / 190 | 398 / 2 | 399 / 0 | 0 / 798 | 0 / 798 | 199 | 0.07 |
| Clock | 0 / 798 | 0 / 798 | 0 / 798 | 0 / 798 | 0 / 798 | 0 / 798 | 0 / 798 | 0 / 798 | 0 / 798 | 0 / 798 | 798 | 2.00 |

## Decision
The clock. A staleness bound of 3 only slows the cascade from one hop per step to one hop per four
steps: the region still stops in about 30 s. Both blocking schedules resume within 2 s, so their
whole cost is the outage. The clock's cost is that the paused site skips its 120 steps for good, and
its neighbors train without it meanwhile. It also needs the checks against bad clocks, where most
of the bugs in [simulator.md](simulator.md) were.
