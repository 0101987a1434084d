# PR1: A followed speed exceeds the free-flow speed

State: fixed

Found by the independent tester `promises`, a model. A road at 100 km/h whose usual jam was absent was forecast at 248.

**Cause.** The typical course was scaled by the present level, which suits only flow.

**Fix.** A followed speed or occupancy stays between the present level and the typical value.

**Test.** tests/history/test_speeds.py: `test_followed_speed_stays_between_the_present_and_the_typical_one`.
