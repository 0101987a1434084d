# QW1: A trainer with a wrong clock and no successor publishes a wrong origin

State: fixed

Found by a developer, a model, in a rerun of `replicas/clock_jump_at_trainer.py` on busy CPUs. A follower with a right clock served an origin 3 hours ahead in 2 of 8 rounds, and in 1 of 8 in a second run, there for 3.4 s.
It is a remainder of [RP19](bug-rp19-origin-after-election.md), by the code; the script did not get through its set-up on the earlier commit under that load.

**Cause.** Steps and publications were withheld only during a handover. None begins while every follower has a recent fault, such as a stalled worker, or just after a failed attempt.

**Fix.** A leader whose clock differs from a majority's withholds both, with or without a successor.

**Cost.** Until a follower can take over or the clock is right, the site keeps its last forecast, and the trainer restarts its engine at each step.

**Test.** The case `worker_stalled` of `test_step_of_a_wrong_wall_clock_does_not_enter_the_log` in tests/replica/test_replica.py. The script then had 0 of 8 rounds, in one run.
