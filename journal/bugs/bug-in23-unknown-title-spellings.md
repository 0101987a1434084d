# IN23: a title's zone, unit or quantity in an unknown spelling is ignored

State: fixed, since a note sets no value (../notes-set-no-value.md)

Found by a developer, a model. `Heure TU` and `Unit: Fzg/H` have no effect, and a wide table under `Avg Speed` is stored as flows.

Cause: A mention refuses the input only if a list of spellings recognizes it.

Attempt: Titles now apply only in exact forms (IZ1), which was meant to end the dependence on those lists, but recognition still needs
them. Longer lists refused ordinary names (IW5).

Fix: The form decides where it can. Any word after `Speed unit:`, and a ratio after `Unit:`, is a unit, and refuses the input if it is
not understood. A heading is a quantity with statistics, a road or a date around it, and the one nearest to the table decides
(`ingest/title_quantities.py`). The lists gained the main European names of quantities, hours, UTC and winter time, each only in a
context that excludes other meanings. Footers such as `Heures en UTC` and `Eenheid: mvt/u` count too.

Failed attempt: Without those contexts, `Fecha/Hora` was a unit, and `Sommerzeit: nein` confirmed summer time.

Open: A word that no list has, in no such form, equals the name of a site: `Keskinopeus` is Finnish for mean speed. Refusing every
unknown word would refuse nearly every title.

Tests: `tests/ingest/test_titles.py` (`test_title_in_an_unknown_spelling_is_refused`, `test_mention_needs_its_option`, and the expected
failure `test_quantity_in_an_unknown_language_is_refused`).

The tester `last-a`, a model, found more forms that give wrong values, as in 0.5.0: the footer `Data generated in UTC`, and the
titles `Times in UTC,None`, `Flows in veh/h,not applicable`, `Speed resolution: 0.1 km/h per digit` and `Speed output`. Broader rules refused them, but
also ordinary files (IR5, LA7). `test_statement_in_an_unknown_form_is_refused` is expected to fail.
