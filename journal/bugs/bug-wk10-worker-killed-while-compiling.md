# WK10: A worker is killed as hung while its child generates code

State: fixed

Found by the independent tester `edges`, a model. No post was confirmed in 79 s, and 12 workers were killed.

**Cause.** A replica's new worker is a new interpreter. Without the cache it waited for LLVM's process, with all of its own threads asleep.

**Fix.** It gets the machine code from its server, which always has it, and so never waits for a child at its start. Counting the children's CPU time was rejected: a source or a builder would then hide a hung worker.

**Cost.** None.

**Test.** tests/end_to_end/test_configuration_changes.py: `test_new_worker_of_a_replica_generates_no_machine_code`. The script is `edges/worker_killed_while_compiling.py`.
