# IN21: A wide table of speeds is stored as flows

State: fixed

**Found by** a model, in a review of the new rules for titles. Under `Average speeds`, `Traffic speeds (km/h)` or `Unit:
km/h`, a column per detector was stored as flows.

**Cause.** The check needed both the quantity and its unit, and `traffic` counted as a name of flow.

**Fix.** A heading or a stated unit of another quantity suffices, and the error names `--quantity`. Other free text about
speeds, such as `Speed camera 4`, is still no evidence.

**Test.** `tests/ingest/test_titles.py::test_wide_table_of_speeds_is_not_stored_as_flows`
