# CF15: with a step longer than the interval, healthy neighbors are unused

State: open, not reached

Found by the independent tester `settings`, a model: at an interval of 10 s and a step of 30 s, 71 to 80% of the statuses were `local_only`, and the
remedy blamed the neighbor. 0.5.0 has the same rule.

**Cause.** An embedding is sent once per step, and used only while its origin is within one interval of the forecast's.

The forecasts are right and labeled. The remedy and docs/cli.md now name this cause, which is no fix. A fix must either send an embedding per interval,
which a long step is meant to avoid, or feed the network embeddings of older origins. Neither was tried.

`test_embedding_of_the_last_step_is_used_if_a_step_exceeds_the_interval` is expected to fail.
