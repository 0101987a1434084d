# HS8: The chart draws lines across times without values

State: fixed

Found by the independent tester `dashboard`, a model. A forecast and its band crossed 51 minutes without a forecast.

**Cause.** uPlot interrupts a line only between the neighbors of a null, which were points of the other lines.

**Fix.** `uPlot.join` extends each null up to the line's own points. The typical line also has a gap if the archive ends before the origin.

**Cost.** None.

**Test.** tests/server/test_dashboard.py: `test_chart_draws_no_line_across_times_without_values`, in Chromium. A first version counted pixels, and passed without the fix too.
