# AL2: `region health` omitted the problems of a site's other replicas

State: fixed

Found by the independent tester `alerts`, a model. An invalid `site.toml` at the second of three replicas gave `ok` and exit status 0.

**Cause.** The command kept only the status of the first serving replica. Some problems appear only in the status of the replica that has them.

**Fix.** It lists the problems of every replica that answers. One that not all of them report starts with its replica's URL.

**Test.** `test_a_problem_of_any_replica_degrades_its_site`, which failed before the fix. The tester's script passes.
