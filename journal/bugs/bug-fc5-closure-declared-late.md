# FC5: A closure declared after its detection outlasts its end

State: fixed

Found by the independent tester `values`, a model. All 57 forecasts after the declared end were 0.

**Cause.** The declared rows counted as missing, so the detected closure never ended.

**Fix.** A declaration ends the detected closure and hides its readings.

**Test.** tests/history/test_disruptions.py: `test_closure_that_is_declared_after_its_detection_ends_as_declared`.
