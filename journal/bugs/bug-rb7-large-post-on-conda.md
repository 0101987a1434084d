# RB7: on conda's Python, every post over 1 MiB got 400

State: fixed

Found by the independent tester `upgrade`, a model. A regression of [SV6](bug-sv6-large-post-blocks-server.md)'s fix, in no release.

**Cause.** A large body went into `os.memfd_create`, which those builds lack. The shared records already called the C library for that reason.

**Fix.** Both use `create_memory_file`.

**Test.** `test_large_body_needs_no_memfd_create_in_the_os_module`, which failed before the fix. The tester's script passes on conda-forge's Python 3.12.
