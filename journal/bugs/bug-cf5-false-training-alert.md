# CF5: a healthy site with a long step period raised a critical alert

State: fixed

Found by the independent tester `settings`, a model, with a step period of 900 s.

**Cause.** `SplitcastTrainingStopped` expected an update in any 5 minutes, and no metric had the period.

**Fix.** With `splitcast_step_period_seconds` above 120, the alert also needs an overdue step, or a step without an update. The first fix lacked
the second condition, and so missed a site that sheds every update. The period is in the rule because a hung worker
freezes `splitcast_clock_step` too. With a long period, only `worker_stalled` reports that.

**Test.** The `long_period` cases of `test_fault_raises_exactly_its_alert`. `healthy` fails with the rule before the first fix, and `only_steps` with the
rule before the second.
