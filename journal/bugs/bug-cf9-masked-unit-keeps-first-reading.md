# CF9: A masked unit's first reading doubles the forecasts for hours

State: fixed

Found by the independent tester `settings`, a model, at 30-minute intervals.

**Cause.** The rows before the proof had been followed. They stayed visible as long as the shift lasted.

**Fix.** They are hidden once the shift is a wrong unit. The rows before a dead feed stay, since they may be real.

**Test.** tests/history/test_shift_evidence.py: `test_readings_before_the_proof_of_a_wrong_unit_are_hidden_too`.
