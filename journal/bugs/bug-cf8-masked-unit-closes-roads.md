# CF8: While a wrong unit is masked, empty intervals close every road

State: fixed

Found by the independent tester `settings`, a model. After 5 hours at 30-second intervals, all 16 roads were forecast as 0.

**Cause.** A masked count did not end a run of zeros, so scattered zeros added up. A few adjacent detectors in a wrong
unit, or a site too quiet for a level, had the same fault.

**Fix.** In a wrong rise of the whole site, a count is traffic and ends the run. Elsewhere, a detector with 3 readings
masked as too high within an hour is not closed; its zeros are masked as `dead`.

**Test.** tests/history/test_empty_intervals.py: `test_zeros_between_counts_in_a_wrong_unit_are_no_closure`,
`test_closure_in_a_wrong_unit_is_found_and_ends`.
