# CZ1: a wide table of speeds or occupancies is stored as flows

State: fixed, since a note sets no value (../notes-set-no-value.md)

- **Found by** the independent tester `closing-review`, a model.
- **Symptom.** It happened below `Speed data for Main Street` and `Average Occ`, as in 0.5.0. So it did with a footer that named speeds,
  and for a later table of speeds in a file of flows.
- **Cause.** A heading with " for " or " - " was dropped, only exact headings counted, and only the first title was searched.
- **Fix.** Such a heading is dropped only before a remark or a figure. If no word names the target, a word for speed or occupancy in any
  form needs an option, unless it is a remark, a figure or a part of a compound such as `Speed camera`. Later titles count too, and footers that are a heading.
- **Failed attempt.** A list of compounds, in place of the words that may follow a heading, refused `Device: Speed Radar` and 15 similar titles.
- **Cost.** A wide table of flows under only `Speed survey`, or with the footer `Speeds in km/h`, needs `--flow-unit`. IN23 has the unknown words, and IR6 the remarks.
- **Tests.** `test_wide_table_of_another_quantity_is_not_stored_as_flows` and `tests/ingest/test_footers.py`, which failed without the fix.
