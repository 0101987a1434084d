# SW1: while a site switched to qualified ids, confirmed posts missed the forecasts

State: fixed

Found by the independent tester `serving-review`, a model: a delay of 6.9 s. A regression of PA2's fix, in no release.

**Cause.** Posts were stored under the new ids, which the served history does not know.

**Fix.** A history also knows each of its detectors by the qualified id. Parsing posts with the running manifest was tried first, and undone (SW5).

**Test.** `test_served_history_accepts_readings_under_the_qualified_ids_of_a_new_manifest`.
