# TL3: A wrong unit after `confirm-level` is served

State: fixed

Found by the independent tester `tools`, a model. It served 751 for 12.

**Cause.** A confirmation switched off all shifts until a new reference existed.

**Fix.** A proven unit is masked without a reference too, also after a gap.

**Test.** tests/history/test_screening.py: `test_wrong_unit_soon_after_a_confirmation_is_masked`.
