# WK11: Provisional forecasts have no flag

State: fixed

Found by a model's review of the documents. A response did not say which values were estimates from unscreened readings, and the archive kept them.

**Cause.** The corrections of the column pass changed only the values. The archive's key was the history's version, which changes before the last exact forecast.

**Fix.** Each detector with a correction has the flag `provisional`. The archive stores it, and records an origin again when the number of such detectors changes. The status and the dashboard omit the flag, because it changes with every post.

**Cost.** Responses of a site with scattered posts list those ids.

**Test.** tests/model/test_column_pass.py: `test_deferred_readings_move_their_own_forecasts_toward_the_exact_ones`.
