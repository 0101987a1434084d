# RB5: after a restore, `site join` named a remedy that removes links

State: fixed

Found by the independent tester `upgrade`, a model. The backup preceded a change of detectors. Publishing its card, as the error advised, removed 2 of 4 links.

**Cause.** The error assumed that the manifest is the outdated one. The refusal itself is right, since only the operator may change its detectors.

**Fix.** The error names both cases, with `site update --detectors` for an outdated card, and says that publishing removes links.

**Test.** `test_join_names_the_remedy_for_a_card_from_an_old_backup`, which failed before the fix. The tester's script always publishes the old card. With the
new remedy in its place, all links stay, also after `--qualify-ids`.
