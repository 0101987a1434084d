# VA9: Masked detectors count in the site's level

State: fixed

Found by the independent tester `operator`, a model, with `operator/masked_detectors_hide_shift.py`. With half of the loops dead, a wrong unit raised the forecasts 6.5-fold without a flag.

**Cause.** The rules for shifts read the unscreened readings.

**Fix.** A faulty detector counts as silent in every rule of the whole site. See [faulty detectors](../faulty-detectors.md).

**Cost.** The rules run twice on rows in which a fault begins or ends.

**Test.** tests/history/test_faults.py: `test_faulty_detectors_affect_the_others_like_silent_ones`.
