# PA9: /v1/detectors drops a flag once its fault fills the window

State: fixed

Found by the independent tester `pairs`, a model. `flagged_since` was empty beside 12 `implausible` detectors.

**Cause.** A flag starts after the newest normal reading, and the window had none. Likewise, only the target was searched, so
a fault of the speed beside it always seemed to have just begun.

**Fix.** Such a flag starts with its shift or the window's oldest reading, and that of a speed with its first masked one.

**Test.** tests/history/test_disruptions.py: `test_flag_that_fills_the_window_keeps_its_start`,
`test_flag_of_a_speed_beside_flow_starts_with_its_fault`.
