# LR2: A morning's rise at UTC midnight starts a shift

State: fixed

Found by the independent tester `longrun`, a model. At UTC+6, all detectors were `undecided` on 6 of 15 workdays. 0.5.0 has it too.

**Cause.** The reference was flat in the first and last half hour of each UTC day.

**Fix.** A steep trend of the site's typical flow continues through those half hours. At 3 sites of LUZERN in 24 time zones, shifts that start within an
hour of UTC midnight fell from 164 to 9, from 75 to 9 at 30-minute intervals, and from 64 to 38 at hourly ones.

**Failed attempt.** Extrapolating every trend overshot at the night's minimum.

**Test.** tests/history/test_shift_evidence.py: `test_morning_rise_at_utc_midnight_is_no_shift`, whose case of 900 s failed without the fix.
