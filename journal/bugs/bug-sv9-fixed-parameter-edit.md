# SV9: an edit of a fixed region parameter applied at a restart

State: fixed

Found by the independent tester `known`, a model: 99.52 km/h was served as 99.52 mph. The journal had recorded the gap.

**Cause.** Only a running site had the earlier values to compare with.

**Fix.** A start and an import record the parameters in `state/parameters.toml`. Every load of the configuration keeps the recorded
fixed values. The site reports the edit, `site backup` refuses it, and `site join` compares with the record.
An edit before the first start of 0.6.0 cannot be detected.

**Test.** `test_edit_of_a_fixed_parameter_is_rejected_after_a_restart`.
