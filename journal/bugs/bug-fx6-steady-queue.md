# FX6: A queue at a steady speed is masked

State: a documented limit in docs/screening.md; journal/envelope.md names the test of its flag, which replaces the expected failure

Found by the independent tester `forecast-changes`, a model. It was forecast at 100 km/h for 10.

**Cause.** The fix of PR11 ignored other evidence.

**Fix.** A low speed is not stuck if its occupancy or a nearby detector shows a queue, or if it fell to under 60% together
with flow per occupancy. Comparing with the readings just before the run avoids the bias of the night, which caused FZ5.
With each real queue of 100 unlinked detectors replaced by one speed, that cut the masked share from 26% to 16% (PEMS04)
and from 11% to 6% (PEMS08). That of sensors stuck at 10% to 70% fell by at most 0.2 points.

**Open.** Without occupancies, a single detector that jumps to one exact speed is still masked. No fix is possible: a
sensor that sticks sends the same speeds, and the flow of a real queue is often the usual one (FY6).

**Why the fix of PR11 stays.** Its bug is worse. 0.5.0 serves every stuck speed as traffic, without a flag and for as long
as it lasts. This one has the flag `stuck`, and ends with the first other speed. Of 1.7 million unchanged speeds of PEMS04,
PEMS08 and AMSTERDAM, the rule masks 6, and none without their occupancies. In 28 days of 96 detectors of PEMS04 and PEMS08 without occupancies,
0.5.0 and this version both mask 12 of 50,108 real slow speeds. Of 12,093 stuck ones, 0.5.0 masks none and this version 86%.

**Test.** tests/history/test_speeds.py: `test_steady_speed_in_a_queue_is_followed`, and
`test_steady_speed_of_a_queue_at_one_detector_is_followed`, whose abrupt case without occupancies is expected to fail.
