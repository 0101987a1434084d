# QP7: `region create` ignores `--speed-unit` without `--readings`

State: fixed

Found by the independent tester `borders`, a model. A mile at 60 mph was served as 96.6 s.

**Cause.** The import options describe only the file of `--readings`, and docs/cli.md suggested that `speed_unit` is an option of the region.

**Fix.** They are refused without `--readings`, and the error names where the unit belongs.

**Cost.** A script that passed such an option without effect must drop it.

**Test.** tests/cli/test_region.py: `test_import_option_without_readings_is_refused`.
