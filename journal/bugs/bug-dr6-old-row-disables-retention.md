# DR6: One old row in each post turns retention off

State: fixed

Found by the independent tester `uptime`, a model. With one dead detector in a feed of newest values, no reading from its eighth day on expired
(`uptime/stale_row_disables_retention.py`).

**Cause.** One row over 7 days old marked the whole post as imported, and one imported reading exempted its whole chunk. So a late correction also
kept 32 intervals of all detectors for good.

**Fix.** Only the old rows are exempt. In a chunk of posted readings, a RETAINED layer marks their cells, and the rest of the chunk
expires.

**Cost.** Reading store format 5. Chunks that an earlier release has marked as imported stay exempt, since they cannot be told from real imports;
`site delete` and `site finalize` free them.

**Test.** tests/storage/readings/test_retention.py: `test_old_row_exempts_no_other_reading_of_its_post`,
`test_only_the_exempt_reading_of_a_chunk_stays`.
