# QC9: Commands overwrite shared files through symbolic links

State: fixed

Found by the independent tester `tools`, a model. A shared certificate no longer matched its key, and a manifest lost sites.

**Cause.** `replace_file` followed every link, also for content that is only one site's.

**Fix.** Only `site.toml` is written through a link (551b5cc3). The bug was in no release.

**Test.** tests/cli/test_command_sequences.py: `test_rotation_keeps_a_linked_certificate_and_its_key_a_pair` and `test_join_does_not_replace_a_linked_manifest_by_its_excerpt`. The scripts are in [experiments/finds/tools](../experiments/finds/tools/FINDS.md).
