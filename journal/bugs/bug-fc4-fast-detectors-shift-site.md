# FC4: The detectors that report first shift the whole site

State: a documented limit in docs/screening.md; journal/envelope.md names the test of its flag, which replaces the expected failure

Found by the independent tester `values`, a model. An incident at 3 of 40 detectors was served for all: 16 for 60.

**Cause.** Any row with 3 ratios was a sample of the site.

**Fix.** A row that lacks most detectors is completed with their newest readings of 15 minutes. A minority starts a
shift only with proof of a unit, and ends a followed one only after an hour. Quiet detectors, which have no ratio, can
refute a shift by their sum. The cost is that a shift starts and ends only when most readings are in.

**Open.** Since FX1, detectors that have been silent for an hour do not count. An incident at the few that still report is
then a shift, though only of those few. No fix of that is possible: a storm over the whole site sends exactly
the same readings, and FX1 requires that it is followed. The test's case of 3 hours is expected to fail.

What remains is the flag `undecided`, and that the incident is not learned. With 3 of 15 detectors at 68 vehicles for 205, they
are served as 65, 64 and 60, and the silent ones as 197 to 210. Counting silent detectors for 10 hours removed the flag, left
the silent ones unchanged, and served the three as 74, 83 and 98.

**Test.** tests/history/test_shift_evidence.py: `test_drop_at_the_detectors_that_report_first_is_no_shift`,
`test_drop_at_the_only_busy_detectors_is_no_shift`.
