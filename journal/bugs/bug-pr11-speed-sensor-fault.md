# PR11: A failed speed sensor at a flow site is served as traffic

State: fixed

Found by the independent tester `promises`, a model. Constant speeds of 0 and 240 were forecast as 6 and 202 km/h,
without a flag.

**Cause.** Only the target had rules per detector.

**Fix.** Speeds beside it are masked if they are 0, above 1.5 times the site's highest free-flow speed, or constant far
from the free-flow speed while the target varies. A constant takes 20 minutes and 6 intervals to prove.

**Test.** tests/history/test_speeds.py: `test_failed_speed_sensor_beside_flow_is_not_followed`.
