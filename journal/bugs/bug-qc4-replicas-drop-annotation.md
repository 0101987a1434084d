# QC4: Replicas keep only one of two annotations with the same id

State: fixed

Found by the independent tester `tools`, a model. A closed road was then forecast as open (`tools/replicas_drop_annotation.py`).

**Cause.** The id was the key in the replicated configuration.

**Fix.** A repeated id gets a key of its own.

**Cost.** None.

**Test.** tests/replica/test_documents.py: `test_annotations_with_one_id_both_stay`.
