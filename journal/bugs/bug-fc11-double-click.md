# FC11: a double click changes two closures

State: fixed

- **Found by** the independent tester `dashboard`, a model.
- **Symptom.** The next row moved under the pointer, and the second click cancelled or ended it too.
- **Cause.** The buttons were active at once after the list had changed.
- **Fix.** They are disabled while a change is pending and for a second after the rows have changed, whoever changed
  them. No action runs on the second click of a double click. End now has an Undo.
- **Test.** `tests/api/test_dashboard_annotations.py::test_double_click_changes_one_closure_and_can_be_undone`
