# SM2: an invalid annotations.toml fails /v1/series before history_days

State: fixed

- **Found by** the independent tester `store-check`, a model.
- **Symptom.** Such a range got 400 with the file's parse error, while the site kept its last valid annotations.
- **Cause.** FU5's fix read the file.
- **Fix.** It takes the annotations that the history has applied.
- **Test.** `test_series_keeps_its_verdicts_after_the_window_has_moved_on`, seen to fail.
