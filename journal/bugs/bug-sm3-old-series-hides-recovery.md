# SM3: /v1/series hides valid readings after a long drop, once they leave history_days

State: fixed

- **Found by** the independent tester `store-check`, a model.
- **Symptom.** A detector counted 10% for 35 days. Over 13 days after its recovery were later masked as `excess` (`series_verdicts_change.py`).
- **Cause.** FU5's temporary history began within the drop, and took that for the detector's level.
- **Fix.** If its peak differs from the live history's by more than screening tolerates (LA2), a reading is masked for its level only above the live ceiling.
  The script now finds 0 of 26,746 values hidden, and none after a drop of the whole site or a wrong unit.
- **Cost.** In that case a wrong scale that stays under the ceiling is shown, as it was before FU5's fix.
- **Test.** `test_series_shows_the_recovery_from_a_drop_that_outlasted_the_window`, seen to fail.
