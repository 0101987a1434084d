# QM1: The interval of a restart gets a second value in training

State: fixed

Found by the independent tester `held`, a model, with `held/recent_correction_gives_second_value.py`. One detector's newest reading was corrected, and the site restarted within that interval.
The pool's learned channels had been 0.02 and 1.52 live. Five intervals later, a training row of the same time had -0.73 and 0.77.

**Cause.** A start blocked the unsealed times before its origin, but not that origin, which it still sends live. Sealing compared only the new process's own versions of it.

**Fix.** That origin is blocked when it is sealed, if an earlier process may have sent it.

**Cost.** Each restart or failover withholds one more interval from training.

**Test.** tests/engine/test_sent_values.py: `test_time_of_a_restart_gets_no_second_value_in_training`.
