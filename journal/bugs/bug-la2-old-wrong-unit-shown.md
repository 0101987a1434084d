# LA2: /v1/series shows a past wrong unit once the detector's level has changed

State: fixed by rule; journal/envelope.md has the rule and the tests that replace the expected failures

- **Found by** the independent tester `last-a`, a model.
- **Symptom.** A site was 4 times too high for some days, and a detector later rose 1.6 times. All 192 of its old values were shown (`series_levels.py high_unit`).
- **Cause.** SM3's fix distrusted the temporary history at a ratio of the peaks of 1.4, which cannot cause a false verdict for flows.
- **Fix.** The ratio is screening's own `level_factor`, 2.5 for flows.
- **Left.** After a larger change, a past wrong unit under today's ceiling looks like SM3's recovery from a drop. Only the verdicts of that time, which
  are not stored, could tell them apart. It is shown, since hiding valid readings is worse.
- **Test.** `test_series_omits_a_past_wrong_unit_after_a_rise_of_the_level`. Its first case was seen to fail, and its second is expected to fail.
