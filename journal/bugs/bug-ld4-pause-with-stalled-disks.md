# LD4: replicas that are paused while all their disks stall answer 503 until the disks return

State: open, not reached

- **Found by** the load record of the independent tester `longrun`, a model, with seed 33. It showed once.
- **Symptom.** All three replicas were suspended during a stall of their disks. They answered 503 until 2.4 s after the disks returned.
- **Cause.** The pause ends the trainer's lease, and an election needs durable votes.
- **Test.** `test_replicas_serve_while_all_disks_stall`, which passes without the pause, and is expected to fail with it.
