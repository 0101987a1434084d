# CF17: An occupancy site masks a real queue

State: fixed

Found by the independent tester `settings`, a model. It served 2.4% and 99.7 km/h for 43% and 5 km/h.

**Cause.** The rules judged the occupancy alone. A queue on a quiet road is over 8 times its peak, and a standstill repeats 100%.

**Fix.** A high occupancy is exempt if its own speed is low. Without a speed, a nearby high one counts for 6 hours, so
adjacent loops that stick at 100% together are now masked only after that time. A standstill without speeds has the speed
`null`, as at a flow site.

**Test.** tests/history/test_occupancy.py.
