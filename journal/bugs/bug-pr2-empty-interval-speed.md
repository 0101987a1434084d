# PR2: An empty road is forecast as congested

State: fixed

Found by the independent tester `promises`, a model. With `flow=0,speed=0` in empty minutes, it served 47 km/h for 100.

**Cause.** Those zeros were averaged as speeds.

**Fix.** They count as missing. At a speed site, an improbable run of them still shows a closure. Beside another target,
every speed of 0 is missing.

**Test.** tests/history/test_speeds.py: `test_zero_speed_of_an_empty_interval_is_missing`.
