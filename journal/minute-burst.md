# The minute's readings

## The freshness probe

**Problem.** In a benchmark at 21:30 UTC the probe timed out in every run, for 0.4.0 too.

It corrected 15 readings of one detector to its forecast plus 40, and waited for any change of 1. On an idle region at
midnight, where a forecast is 1 to 3 vehicles, 51 of 60 such detectors were flagged `implausible` and kept their forecast: one
detector jumped 15 to 50 times within a minute, with its speed and its linked detectors unchanged. That is what
`find_excess` is for, so screening stayed. The probe could also pass on the next minute's ordinary change.

The probe now posts a ramp of 15 readings and 15 at the level, the last for the current interval. It waits for a forecast whose
`latest_reading` is that interval and which has moved by 1 in the posted direction.
With time zones that put 12 sites at 0, 3, 6, 8, 12, 18 and 21 o'clock, and 72 detectors each, every forecast moved by 2 or more.
A threshold of a tenth of the posted change failed on 1 of those 504, at 18:00. 0.4.0 followed by at least 0.44 of the change.
A first version posted the interval that is current 10 s later, and failed in the last 10 s of a minute: a site rejects the future.
