# IR7: a footer's unit is taken for that of a summary

State: fixed, since a note sets no value (../notes-set-no-value.md)

- **Found by** the independent tester `ingest-check`, a model.
- **Symptom.** `Alle Angaben in Kfz/h` above `Seite: 1`, and `Flows in veh/h for all vehicle classes`, were ignored, as in 0.5.0.
- **Cause.** CZ3's exceptions for figures and summaries matched any part of the line.
- **Fix.** A line that begins with a word for the values and their unit always counts. Other subjects, as in `Peak period flows in veh/h`, may head a summary and are still ignored (CZ3).
- **Test.** `test_note_on_the_rows_needs_its_option`, which failed without the fix. `test_footer_that_resembles_a_figure_is_refused` is expected to fail.
