# WK17: With a file capability, large posts get 500

State: fixed

Found by the independent tester `uptime`, a model. No extra server started either.

**Cause.** A process that gains a capability is not dumpable, so its children cannot open its `/proc/PID/fd`.

**Fix.** Each process makes itself dumpable. The kernel still refuses a process that lacks the capability.

**Cost.** Such a process can write a core dump, like any other site's.

**Test.** tests/system/test_dumpable.py. The script is `uptime/file_capability_breaks_posts.py`.
