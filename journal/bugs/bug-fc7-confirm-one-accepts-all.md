# FC7: Confirming one detector accepts a wrong unit at all

State: fixed

Found by the independent tester `values`, a model. 15 unconfirmed detectors were served at a fifth of their flow.

**Cause.** Any confirmation reset the site's level.

**Fix.** Confirmed detectors leave the shift, which goes on for the others and is measured without them. The causes of
speeds are now kept per detector, at one more byte per reading.

**Test.** tests/history/test_shift_evidence.py: `test_confirmation_applies_only_to_its_detectors`.
