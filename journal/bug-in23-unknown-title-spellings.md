# IN23: a title's zone, unit or quantity in an unknown spelling is ignored

State: open, attempt failed

Found by a developer, a model. `Heure TU` and `Unit: Fzg/H` have no effect, and a wide table under `Avg Speed` is stored as flows.

Cause: A mention refuses the input only if a list of spellings recognizes it.

Attempt: Titles now apply only in exact forms (IZ1), which was meant to end the dependence on those lists, but recognition still needs
them. Longer lists refused ordinary names (IW5).

Test: `tests/ingest/test_titles.py::test_title_in_an_unknown_spelling_is_refused`, which is expected to fail.
