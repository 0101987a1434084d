# SV22: the checks missed 4 of 24 planted defects

State: fixed

Recorded in docs/verification.md, and explained by the independent tester `known`, a model.

**Cause.** Two planted defects referred to names that no longer existed. The other two need nonzero embeddings, and with 2 days of history
a site sends zeros from Saturday to Monday.

**Fix.** The two edits are repaired, the region has 8 days of history, and the check of values fails if every embedding is zero.

**Test.** `python -m verification.broken_builds`, on a Saturday, caught all 24. Two of them needed a second run, because the working tree was
being edited during the first.
