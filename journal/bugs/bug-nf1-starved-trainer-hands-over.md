# NF1: trainers that wait for a CPU hand over in turn

State: fixed

Found by a developer, a model, in run 18 of the [national fault check](../national-faults.md#all-400-sites). On CPUs that were 85% busy, the hub's trainers handed over as `worker_stalled` every 20 to 45 s while they sent a snapshot.
Each handover ended the transfer, so an erased replica needed 245 s. Run 17 had the same symptom.

Cause: A silent worker counted as starved only if all its threads together used under a quarter of a core. Stack samples showed a step thread that ran for 0.2 s and waited for a CPU for 0.7 s of each second,
so a step took 2.5 to 3 s. With the threads that store posts, a trainer used 0.44 cores, and so counted as spinning.

Fix: A worker also counts as starved while its step thread waits for a CPU for a quarter of the time. Raising the limit on all threads to 0.75 cores was tried first, and dropped: a blocked step thread beside a busy other thread would then have passed as starved.

Cost: On a machine that is that busy, a step thread in an endless loop causes a handover after 30 s instead of 2.5. A stopped or blocked one waits for no CPU, and is detected as before.

Test: `tests/server/test_worker_supervisor.py::test_worker_is_starved_while_its_step_thread_waits`.

Run 19, which also had other weights, had 1 such handover instead of 22.
