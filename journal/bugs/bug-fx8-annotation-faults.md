# FX8: Two small faults of annotations

State: fixed

Found by the independent tester `forecast-changes`, a model. A masked speed was confirmed only from now, and a closure
of 0.5.0 with a note was stored twice when repeated.

**Cause.** The start came from the target's spans only, and the id now includes the note.

**Fix.** The start considers speeds, and a repetition is also recognized by its fields.

**Test.** tests/history/test_speeds.py: `test_masked_speed_is_confirmed_from_its_start`.
tests/history/test_annotation_request.py: `test_repeated_annotation_is_recognized_under_another_id`.
