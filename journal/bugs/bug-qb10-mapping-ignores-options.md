# QB10: Options beside a mapping are ignored

State: fixed

Found by the independent tester `connectors`, a model. 1,200 was stored for 20.

**Cause.** A mapping replaces most options without a word.

**Fix.** Commands and query parameters with such an option are refused. A first attempt missed those in a `--source` file.

**Cost.** A source that was saved with both keeps running, and must be saved without the option to be changed.

**Test.** tests/ingest/test_mappings.py: `test_option_that_a_mapping_would_ignore_is_refused`.
