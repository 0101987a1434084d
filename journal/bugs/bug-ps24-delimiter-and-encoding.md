# PS24: A mapping counts quoted delimiters, and ignores `--encoding` for XML

State: fixed

Found by the independent tester `public`, a model. Both files were refused with a wrong cause.

**Cause.** The delimiter was counted in the raw text, and the XML reader never got the option.

**Fix.** Quoted cells are left out of the count, and the option takes precedence over an XML declaration.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/ingest/test_mappings.py: `test_delimiters_within_quotes_are_not_counted` and `test_encoding_option_applies_to_xml`.
