# QL3: The lane history rejects a backlog

State: fixed

Found by the independent tester `feeds`, a model, in the fix of KJ19. A lane was closed for 6 hours, and those files came after a newer one with all lanes. All 300 readings after the first hour were rejected. Release 0.7.0 stores them.

**Cause.** Two readings with the same number of lanes made that number apply to all times between them, however far apart they were. After an outage, a source reads its live readings before the backlog.

**Fix.** `LaneHistory` keeps the last gap of over an hour in that span, and requires no number of lanes there. Restarting the span at each gap was rejected: a directory's files are read again after a restart, which would then store the partial sums of all earlier times.

**Cost.** A backlog's partial sums after its first hour are stored, as in 0.7.0. Only the last gap is kept, so the backlog of an earlier one is still rejected, with `source_rows_rejected`.

**Test.** tests/sources/test_ambiguous_inputs.py: `test_lane_counts_as_removed_in_a_backlog_between_two_complete_readings`.
