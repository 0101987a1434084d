# QR5: A repeated post gets 409 after the ids were qualified

State: fixed

Found by the independent tester `record`, a model (`record/repeated_post_after_qualification.py`). A client that then took a new key overwrote a later correction.

**Cause.** The digest of a key's rows has the resolved detector ids.

**Fix.** After a conflict, the site also compares the digest of the unqualified ids. If that matches, it repeats the post under the first digest.

**Cost.** Only a conflict takes longer.

**Test.** tests/worker/endpoints/test_readings_endpoint.py: `test_repetition_after_the_ids_were_qualified_is_no_conflict`.
