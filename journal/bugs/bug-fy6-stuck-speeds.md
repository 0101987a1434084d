# FY6: Two stuck speed sensors confirm each other

State: flagged by rule; journal/envelope.md has the rule and the tests that replace the expected failures

Found by the independent tester `serving-followup`, a model. Both were served at 10 km/h for 100, as in 0.5.0.

**Cause.** The fix of FX6 takes any lower speed nearby for a queue.

**Fix.** Flow per occupancy implies a speed, with a factor that is measured in the detector's free flow. Where that speed
is clearly higher, there is no queue. Otherwise a run that was reached from another slow speed is a queue too, for 4 hours, which is
also how long a sensor that freezes in a queue is then followed. Shares of the readings that are masked, in 20 days of
PEMS04 and PEMS08:

| | Before | After |
|---|---|---|
| Two adjacent sensors stuck at 10% of the free-flow speed for 3 hours | 0%, 0% | 90%, 95% |
| One such sensor | 70%, 55% | 91%, 95% |
| ... without occupancies | 71%, 55% | 67%, 54% |
| Real queues at sensors with a floor of 25% (0.5.0 masks none) | 0.2%, 5% | 0%, 0.2% |
| ... without occupancies | 14%, 21% | 0%, 4% |

Evidence also expires: a slow nearby detector after 6 hours of one speed, and a high occupancy after 12. Of 13,608 real
episodes under 10% of the free-flow speed, 2 lasted over 6 hours, and none over 12. A limit of a day failed: that day was
learned, and became the free-flow speed 3 weeks later.

**Failed attempts.** Requiring the nearby speed to vary masked a real steady queue, which the tester `forecast-final`, a
model, found. Flow alone does not decide: in real half hours under 25% of the free-flow speed, it is above 80% of its
usual value in 82% (PEMS04), 47% (PEMS08) and 23% (AMSTERDAM) of the cases, because queues recur.

**Open.** Without occupancies, adjacent stuck sensors send the same readings as a queue at the sensors' floor, so no fix
of their first 6 hours is possible.

**Test.** tests/history/test_speeds.py: `test_adjacent_stuck_speeds_are_no_queue`, whose brief case without occupancies is
expected to fail, and `test_steady_speed_of_a_queue_at_one_detector_is_followed`.
