# NW7: `site join` accepts an older manifest

State: fixed

**Found by** a model. An older manifest reverted a neighbor's address and key, and with `--yes` a removed member got embeddings again.

**Cause.** A lower revision only printed a note.

**Fix.** It is refused. The check runs in the review and again in the edit that installs the manifest, so a newer join during
the prompt is not overwritten. At a replica both see the committed manifest. There is no option to force it: the maintainer
takes a change back with a new revision.

**Limit.** Two manifests with the same revision, as after an edit by hand, cannot be ordered, and either is accepted.

**Test.** `tests/cli/test_enrollment.py::test_older_manifest_cannot_bring_back_a_removed_site` and `tests/end_to_end/test_older_manifest.py`.
