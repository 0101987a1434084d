# QL4: The lane history rejects speeds that come apart from the flows

State: fixed

Found by the independent tester `feeds`, a model, in the fix of KJ19. One file had the flows of three lanes, and another the speeds of two. No speed was stored. Release 0.7.0 stores them.

**Cause.** The history had one number of lanes for all quantities of a detector.

**Fix.** It records and checks only the readings that have the region's target.

**Cost.** An input without the target can omit a lane unnoticed, as in 0.7.0.

**Test.** tests/sources/test_ambiguous_inputs.py: `test_speeds_may_have_fewer_lanes_than_the_flows_of_another_input`.
