# FC8: Screening locks onto its first day

State: fixed

Found by the independent tester `values`, a model. An hourly site that began on a Sunday served 100 for 455 each
morning. A first jam, and a road that closes on weekends, did likewise.

**Cause.** A reference of one day, or of the other day type, decided that readings were impossible, and masked readings
never correct a reference.

**Fix.** An unproven rise is masked only against 2 days of its type, or if it is extreme. Speeds need 12 hours for a
free-flow speed. Masked hours that recur without proof enter the reference (recurrence.py). A first rule, 8 times the
highest known flow, let a 30-fold unit pass on AMSTERDAM's first weekend and failed the dirty feed's check (+2.1%), so
the size of the step counts too. In 40 random 16-day excerpts each, the worst share of hidden clean readings fell from
99% to 3.7% (AMSTERDAM's speeds) and from 20% to 3.7% (hourly LUZERN). The cost: a young site follows an unproven rise
under 8-fold as `undecided`, and a new recurring pattern is still masked for 3 days or 2 weeks.

**Test.** tests/history/test_shift_evidence.py: `test_rush_hour_is_not_masked_against_a_sunday`,
`test_speeds_are_not_masked_against_a_first_jam`, `test_closure_on_each_weekend_is_learned`.
