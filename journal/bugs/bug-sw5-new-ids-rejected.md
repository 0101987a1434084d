# SW5: while a site switched to qualified ids, it rejected those and added detectors

State: fixed

Found by the independent tester `serving-review`, a model. A regression of SW1's first fix, in no release.

**Cause.** Posts were parsed with the previous manifest until the new history had loaded.

**Fix.** That is undone. [SW1](bug-sw1-posts-miss-renamed-detectors.md) has its replacement.

**Test.** `test_post_may_use_qualified_and_added_ids_before_the_new_history_has_loaded`, which was added later. It fails on the parent of the fix.
