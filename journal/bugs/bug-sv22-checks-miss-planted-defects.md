# SV22: the checks missed 4 of 24 planted defects

State: fixed

Recorded in docs/verification.md, and explained by the independent tester `known`, a model.

**Cause.** Two planted defects referred to names that no longer existed. The other two need nonzero embeddings, and with 2 days of history
a site sends zeros from Saturday to Monday.

**Fix.** The two edits are repaired, the region has 8 days of history, and the check of values fails if every embedding is zero.

Later fixes of the store made two of the runs end in errors. One edit again used a name that was gone. In the other, `site export`
refused the store that had lost commits, which now counts as the loss of its readings.

**Tests.** `python -m verification.broken_builds`, and `test_edits_use_no_undefined_name`.
