# WK1: `--qualify-ids` lets sources overwrite corrections

State: fixed

Found by the independent tester `sources`, a model. After the change, a directory source stored all of its old values again, over a correction and a deletion.

**Cause.** The worker refreshed the posts' configuration, which has the aliases, only for a request. The restarted source had the new ids and no aliases, so no remembered value matched.

**Fix.** Each reload updates that configuration, and sources use it too.

**Cost.** None.

**Test.** tests/end_to_end/test_configuration_changes.py: `test_qualifying_the_ids_of_a_running_site_keeps_a_correction_of_a_pulled_reading`. The script is `sources/qualified_ids_revert_corrections.py`.
