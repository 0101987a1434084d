# IR4: the footer `Unit: veh/h, not validated` is ignored

State: fixed

- **Found by** the independent tester `ingest-check`, a model.
- **Symptom.** Flows were 4 times too high.
- **Cause.** As in IR1, it was no statement any more.
- **Fix.** That of IR1.
- **Test.** `test_note_on_the_rows_needs_its_option`, which failed without the fix.
