# OP3: a replicated site that went back to 0.5.0 is fenced after its second upgrade

State: fixed

Found by the independent tester `lifecycle`, a model. It exited with "is from before the site got replicas", although it
was the site's only copy. This was a regression of RP6's fix.

Cause: A restore by 0.5.0 writes no `.generation.toml`, and the neighbor still had the former trainer's record.

Fix: A neighbor's record is ignored if 0.5.0 has saved a step in this directory after that trainer was last seen. An
image has no such step. A replica that still runs fences the directory all the same.

Test: `tests/site/test_fencing.py::test_later_step_of_an_earlier_release_supersedes_the_replicas`.
