# CL2: a legend after a footer's unit hides it

State: fixed

- **Found by** the independent tester `closing`, a model, which also proposed the fix. A developer read it, and nobody has attacked it.
- **Symptom.** Below `Values in veh/h: 0 = no data` rates were stored as counts, as in 0.5.0 (`title_exceptions.py`, which now passes).
- **Cause.** LA7's exceptions for a figure and a summary matched any digit after a colon, and any `summary`.
- **Fix.** They match only a figure before a bracket, and `in the summary`. The results of the 2,466 hard inputs have the same totals as before.
- **Test.** `test_unit_before_a_legend_is_refused`. Its first three cases were seen to fail, and the last was an expected failure of IN23.
