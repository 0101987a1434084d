# CF18: with a step over 30 s, a replay origin stopped spreading

State: fixed

Found by the independent tester `settings`, a model, in a healthy chain of five sites. A regression of FX9's fix, in no release.

**Cause.** A neighbor counted as silent after 30 s, and so between any two steps.

**Fix.** That now also takes 10 steps. Since [FY8](bug-fy8-stopped-relay-lowers-origin.md)'s fix, it matters only after a removal.

**Test.** `test_relayed_origin_outlasts_a_long_step`.
