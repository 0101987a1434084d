# FC10: naming an unspecified unit hides the archive

State: fixed

- **Found by** the independent tester `values`, a model.
- **Symptom.** After `unit = "unspecified"` became `"km/h"`, 30 of 31 archived forecasts and all labels of the gain
  report were gone (`unit_edit_hides_archive.py`).
- **Cause.** The store dropped every row whose layout had another unit string.
- **Fix.** An unspecified unit matches every unit of its quantity. The hidden rows were never deleted, so they return
  unless they have expired.
- **Test.** `tests/archive/test_recorder.py::test_naming_an_unspecified_unit_keeps_forecasts_and_gain`
