# GS4: A wrong level inside the envelope has no flag

State: partly fixed

**Cause.** Jams, storms and holidays lower single hours, so the lower limit needs a whole day under the quietest day's peak. Flows divided by 3 are flagged
in 68% to 82% of their hours (journal/envelope.md). The mechanism has no day types and no neighbors, which a tighter limit would need.

**Fix.** The [reliability network](../reading-reliability.md) flags a third of the flow, after 6 hours and after 3 days. Its profile adapts to the wrong level, so the flag fades after that,
and a factor under 1.5 may never be doubted. docs/screening.md lists both as limits.

**Test.** tests/history/test_inference_limits.py: `test_single_detector_at_a_third_of_its_flow_is_flagged`.
