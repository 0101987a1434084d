# CN2: Rows go to the wrong pass of the repeated autumn hour

State: closed in 0.7.0: a pass must be proven (journal/repeated-hour.md). The tests are in `tests/ingest/test_daylight_saving.py`.

**Found by** the independent tester `connectors`, a model. A backfill of 01:45 to 02:14 CEST, sent at 02:20 CET,
overwrote the second pass. The live rows 02:12 to 02:14 CET, followed by two corrections, overwrote the first.

**Cause.** The rule for live rows saw only the ambiguous rows, and any one step back in time counted as the clock change.

**Fix.** Rows that follow rows from before the hour are not live in the second pass. That backfill is rejected, since a
live source that keeps one row per local time sends the same bytes. A step back is the clock change only if the passes
then adjoin, or if the detector also has rows outside the hour, and not if live rows precede older ones.

A feed that is always 60 to 90 minutes late stored its whole first pass as the second. The site now remembers how late
each detector's newest rows were (`ingest/feed_history.py`), and rejects such a feed's ambiguous rows. Of 232 random late
feeds, none stores a wrong value (121 before, 186 in 0.5.0), and none of 1,268 other feeds gets worse.

**Failed attempts.** Rejecting rows that would fill a remembered gap of the first pass, but repeat the second, corrected 4
of 500 random feeds and broke 6: after an outage, it rejected the true second pass that had replaced a misplaced first.

Deciding each ascending run on its own misplaced rows in 21 of 120 random posts that were sorted by
local time (2 before, 3 now). Posts with corrections have a misplaced row in 4 of 120 (32 before).

**Open.** A punctual feed's backfill of only ambiguous times that is 60 to 90 minutes late equals a live correction. So
does a late feed's post to a site that has restarted in that hour, and corrections that happen to
adjoin across the change equal both passes. No fix is possible without UTC offsets.

**Tests.** `tests/ingest/test_daylight_saving.py`, which has the expected failure.
