# AL8: a replica with a rejected `site.toml` ignores committed changes

State: fixed

Found by the independent tester `alerts`, a model. With a typing error or an edited address at the trainer, the forecasts ignored a confirmed `site join` or
`fallback = "strict"`. A follower rejected the readings of an added detector.

Cause: One error discarded the whole reload, although a replica's other files are committed.

Fix: A replica loads `site.toml` and the manifest separately, and keeps only its running addresses until the restart. An invalid file stands for its last valid
content, which is the committed one, since a committed change replaces it.

Test: `tests/site/test_configuration_files.py::test_replica_with_rejected_settings_applies_a_committed_manifest` and
`test_replica_with_a_rejected_file_applies_committed_settings`. All four cases failed without the fix.
