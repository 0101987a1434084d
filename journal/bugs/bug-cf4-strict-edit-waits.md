# CF4: an edit of `fallback` waited for the next step

State: fixed

Found by the independent tester `settings`, a model: with a step period of 30 s, `partial` was served for 29.9 s after the edit to `strict`.

**Cause.** The publisher got the setting, but kept its current forecast.

**Fix.** A change of the setting replaces that forecast.

**Test.** `test_changed_fallback_applies_before_the_next_step`. It calls a method that the fix added, and fails if that method does not replace the forecast.
