# GS4: A wrong level inside the envelope has no flag

State: fixed

**Cause.** Jams, storms and holidays lower single hours, so the lower limit needs a whole day under the quietest day's peak. Flows divided by 3 are flagged
in 68% to 82% of their hours (journal/envelope.md). The mechanism has no day types and no neighbors, which a tighter limit would need.

**Fix.** The [reliability network](../reading-reliability.md) flags a large factor within an hour, but its profile adapts. The [daily levels](../envelope.md#daily-levels) then keep the flag,
and also find factors from about 1.25.

**Tests.** tests/history/test_inference_limits.py: `test_single_detector_at_a_third_of_its_flow_is_flagged`, and tests/history/test_daily_levels.py.
