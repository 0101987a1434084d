# QC6: A retired detector loses the mask of its lasting fault

State: fixed

Found by the independent tester `tools`, a model. Once it was listed again, it was forecast 60 times too high without a flag.

**Cause.** The screening file is rewritten with only the present detectors.

**Fix.** The file keeps an entry for retired detectors that were masked or outside their envelope, until their readings have left the window.

**Cost.** Each save decodes the former entries that have a retired detector.

**Test.** tests/worker/test_retired_detectors.py: `test_lasting_fault_stays_masked_when_its_detector_is_listed_again`. The scripts are in [experiments/finds/tools](../experiments/finds/tools/FINDS.md).
