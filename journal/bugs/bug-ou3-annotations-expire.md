# OU3: Adding an annotation deletes older ones

State: fixed

Found by the independent tester `outputs`, a model. Of 4 accepted annotations, 1 was listed.

**Cause.** Those that had left the window were dropped, even confirmations that the reference still depended on.

**Fix.** Only above the documented maximum of 1,000 is the oldest closure or event outside the window replaced.

**Test.** tests/history/test_annotation_request.py: `test_past_annotations_are_removed_only_above_the_maximum`.
