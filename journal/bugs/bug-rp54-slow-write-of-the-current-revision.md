# RP54: a slowly written file with the current revision loses its later items

State: fixed

Found by a developer, a model, in an attack on the fixes of RJ1 and RJ5 with real replicas. The first part of `annotations.toml` deleted three closures
at all replicas. A closure that was then posted replaced the file under its writer, so they never returned. The first part of `site.toml` revoked its
approvals, and after RJ2's fix the rest was rejected as an old copy.

Cause: Only a file without the recorded revision waited for its writer. But the revision is in the first line.

Fix: Every file that is open for writing waits, unless it has the recorded revision and only adds items.

Cost: A change or a revocation in a file that its writer keeps open applies once it is closed, or 60 s after the last write. Commands are not delayed.
The kernel does not tell of the writers of another user's file.

Known from reading, and not fixed: while a writer holds a replica's `annotations.toml` half written and nothing else is committed, that replica uses only that part.

Test: `tests/site/test_file_revisions.py::test_first_part_of_the_current_revision_revokes_nothing` and `_deletes_nothing`. Both failed without the fix.
