# QB1: One file per 5 minutes is stored as minutes

State: fixed

Found by the independent tester `connectors`, a model. The forecast was five times too high.

**Cause.** Each file's spacing was checked alone.

**Fix.** The files that do not show the region's interval are checked together, and refused if they have another period. A first attempt took only files with one row per detector.

**Cost.** The first rows of each file are measured twice.

**Test.** tests/ingest/test_several_files.py: `test_one_file_per_period_needs_that_period`.
