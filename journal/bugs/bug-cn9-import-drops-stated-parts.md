# CN9: `site import --source-interval` rejects the parts of an interval that spans two imports

State: fixed

**Found by** the independent tester `connectors`, a model. Rotated files of minutes, imported one at a time, gave 3 of 5
intervals. The report advised the option that was set.

**Cause.** Only a request passed the parts of incomplete intervals to the store.

**Fix.** An import with `--source-interval` does too, and its report counts them. A part that would change a stored
reading needs `--overwrite`.

**Tests.** `tests/cli/test_import_parts.py`.
