# Finds in the fixes of screening since a865c073

The scripts use sites without replicas, in replay, with invented readings and the harness of `../loops/`. Paths of code are relative to `src/splitcast/`.
The note of each find in journal/bugs/ has its state. QV3 was withdrawn: it was the limit for whole speeds that the note of QI6 states.

## QV1. Dead loops in a dense network become a closed road after a gap of the others (rank 2, regression)

- **Class:** Wrong answer with a flag. **Promises:** F33, F36.
- **Trigger:** Three linked loops send 0, beside nine that count. Within 6 hours, the nine are silent for 75 minutes.
- **Expected:** `stuck`, with their traffic forecast, as 0.7.0 and a865c073 serve.
- **Got:** `closed` with a `null` speed after 6 days at a speed site, and with a flow of 0 until the refutation at a flow site. In process, quiet nights do the same, and so did 2 of 20 random triples of METR-LA without an added gap.
- **Control:** Without the gap, they are `stuck`.
- **Cause:** One vote proves a closure in a row in which no nearby detector flows. Through `is_held` in `history/screening/closures.py`, the three stopped detectors then keep each other closed.
- **Repeated:** 2 of 2. **Script:** `dead_loops_stay_closed.py`

## QV2. A closed road is forecast as open if its detour is masked or in a declared event (rank 2, regression)

- **Class:** Wrong answer with a flag. **Promises:** F33.
- **Trigger:** A road is closed, and an adjacent detector counts 4 times its usual traffic, or twice as much in a declared event.
- **Expected:** `closed` and 0, as 0.7.0 and a865c073 serve.
- **Got:** From the third day on, `stuck` with a flow of 169.
- **Control:** With 3 times the traffic, or without the declaration, it stays `closed`.
- **Cause:** `find_refuted_closures` in `history/screening/closures.py` ignores a nearby detector without usable means, although its readings show the diversion.
- **Repeated:** 2 of 2. **Script:** `busy_detour_refutes_closure.py`

## QV4. Counts that return doubled from a gap are sent as traffic (rank 2)

- **Class:** Wrong answer with a flag. **Promises:** The fix of FC22.
- **Trigger:** A feed of minutes is down for 20 minutes and returns doubled, while its neighbor's feed is down.
- **Expected:** No learned channels, as docs/screening.md says.
- **Got:** The neighbor forecasts 54 vehicles where 42 pass, flagged `undecided`.
- **Control:** Without the gap, it forecasts 42.
- **Cause:** `is_multiplied` in `history/screening/evidence.py` needs whole counts in the 16 rows before the shift, and a gap has none.
- **Repeated:** 2 of 2. **Script:** `doubled_counts_after_gap_are_sent.py`

## QV5. Dead loops stay a closed road if their first whole workday is a holiday or an outage (rank 3)

- **Class:** Wrong answer with a flag. **Promises:** The fix of VA15.
- **Trigger:** Three adjacent loops fail. On the next workday, all traffic is 70% of the usual, or the feed is down.
- **Expected:** `stuck` after the next ordinary workday. The row of VA15 lists no such exception.
- **Got:** `closed` with a flow of 0 after 10 days. In process, 3 of 19 such closures on PEMS04 were not refuted in 6 days.
- **Control:** After an ordinary day, they are `stuck` with a flow of 167.
- **Cause:** `_end_refuted_closures` in `history/screening/screener.py` examines only the first whole workday, even if it has no readings.
- **Repeated:** 2 of 2. **Script:** `holiday_prevents_refutation.py`

## QV6. A road that stays closed beyond its declared closure is forecast as open (rank 2, regression)

- **Class:** Wrong answer with a flag. **Promises:** F33.
- **Trigger:** A closure is declared for 15 days, and lasts longer. The detectors beside it have 40 to 60% of their traffic.
- **Expected:** `closed` and 0, as 0.7.0 and a865c073 serve.
- **Got:** Five days after the declared end, `stuck` with a flow of 164.
- **Control:** Without the declaration, it stays `closed`.
- **Cause:** The stop begins at the declared end. By then the typical values of the nearby detectors have adapted, so `_end_refuted_closures` in `history/screening/screener.py` finds them usual.
- **Repeated:** 2 of 2. **Script:** `overrun_closure_is_refuted.py`

## What held

- **Divided pools, on the wire.** A speed site of 36 detectors was upgraded from a865c073. All 256 times that both versions sent had a single pool in both, and new times had two.
- **Known pools.** On METR-LA (17 days, 300 updates, one seed), that attack removes 2.0% of the neighbor's error with `10% late` and 1.5% with `35% dead for days`. At a865c073, it removes 0.4% and 0.6%.
- **Division into posts.** In process, about 110 random feeds with closures, freezes, hourly rates and gaps had the same flags, masks and adjusted profiles in three divisions each.
  A real site with a refuted closure, an hourly rate and an undercount served the same flags and typical values after four restarts, two of them without `state/history/`.
- **Multiplied counts.** By reading, withholding them only empties a pool's learned channels, and gives no time a second value or pool. That was not checked on the wire.
- In process, a repaired hourly rate is unmasked at once, and a new jam in a declared event has a probability of at least 0.76 at 15 minutes.

## Promises checked

- Broken: F33 (QV1, QV2, QV6) and F36 (QV1).
- Held: F31, F59, and one set of pools per time (docs/privacy.md).

## Leads

- In process, a new detector at a speed of 50 that varies by 12%, on a road at 100, has a congestion probability of 0.47 after 2 hours. At a865c073, it has 0.01.
- In process, a real closure that begins on a site's second day is refuted if its detour has 1.4 times its traffic.
- One vehicle ends the flag of a closure that is 8 days old, as in 0.7.0. The served flow stays near 0.
- A failure whose first whole workday has left the window at an upgrade is probably never refuted.
- An upgrade from a865c073 does not compare the digests of the window's first two days.
- Not tried: replicas, sites of several blocks (85335bb9, fd9c2801), time zones, the rates of false flags at the new daily margin, and load with faults.

The last commit of main that was read is 35f05728. The later fix of all five, "Take no missing or masked reading as evidence about a closure", was read too, and all scripts pass with it.
All changes of `history/` and `model/` since a865c073 were read. Not read: the callers of `mark_damaged` in `worker/`.
