# VA4: A daily dropout to 0 is learned as an empty road

State: fixed

Found by the independent tester `operator`, a model, with `operator/daily_dropout_is_learned.py`. The forecast was 2 at a true flow of 511, between detectors that counted.

**Cause.** Recurring zeros were expected, whether they had been judged dead or closed. Also, a day's summary had the zeros before a run's proof, and its rate of zeros included the dead ones, so each day weakened the next proof.

**Fix.** Zeros do not recur into the reference at an hour that had 2 dropouts in the last 6 days, while a nearby detector counted. A summary omits the whole of a dead run.

**Cost.** A single detector that really closes on 3 or more days of a week, beside an open road, stays `stuck` and `undecided` at those hours until it is confirmed by name. Weekend and weekly closures are learned as before.

**Test.** tests/history/test_faults.py: `test_daily_dropout_between_counting_detectors_stays_masked`.
