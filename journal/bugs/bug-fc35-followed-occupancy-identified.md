# FC35: A followed occupancy identifies its reading

State: fixed

Found by a developer, a model, who varied one reading in events and shifts. At a steady detector, 10 of 12 whole percents
had a forecast of their own.

**Cause.** The level's step followed the detector's noise alone, which can be far under one whole reading.

**Fix.** The step is at least that of a single reading, times the newest reading's weight, and the interval covers it. At most
2 of 12 small values now have a forecast of their own.

**Cost.** In an event at 1.6% occupancy, the MAE rose from 0.28 to 0.38 points. At 20% it did not rise.

**Test.** tests/history/test_served_precision.py: `test_followed_occupancy_does_not_identify_its_reading`. With the former step it fails, with 12
distinct forecasts.
