# SX7: a restored site accepted an edit of a fixed parameter

State: fixed

Found by the independent tester `serving-changes`, a model: km/h was served as mph.

**Cause.** A restore wrote the stores without the record of [SV9](bug-sv9-fixed-parameter-edit.md).

**Fix.** A restore and `replica add` write it.

**Test.** `test_restored_site_rejects_an_edit_before_its_first_start`.
