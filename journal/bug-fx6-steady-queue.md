# FX6: A queue at a steady speed is masked

State: partly fixed

Found by the independent tester `forecast-changes`, a model. It was forecast at 100 km/h for 10.

**Cause.** The fix of PR11 ignored other evidence.

**Fix.** A low speed is not stuck if its occupancy or a nearby detector shows a queue.

**Open.** A single detector that jumps to one exact speed, with under 20% occupancy, is still masked. Trusting its flow per
occupancy caused FZ5. That case of `test_steady_speed_of_a_queue_at_one_detector_is_followed` is expected to fail.

**Test.** tests/history/test_speeds.py: `test_steady_speed_in_a_queue_is_followed`.
