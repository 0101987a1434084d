# FS7: A wrong unit of speeds that begins in a jam is followed without a flag

State: partly fixed

Found by the independent tester `forecast-check`, a model. It served 95 mph for 60. 0.5.0 has it too.

**Cause.** The median speed had to exceed the free-flow speed in the row of the step. The jam's end is gradual, so no later row has a step.

**Fix.** The fastest tenth of the detectors suffices. Of 150 daytime starts in METR-LA, 5 stay mostly unmasked, against 10. No clean speed of 1,920 sites is masked differently.

**Failed attempt.** Masking any level 1.4 times above the highest usual speeds, without a step, would also mask a gradual change, such as the end of long roadworks, for good. It was not built in.

**Open.** In a jam that is unusual for its hour, the wrong speeds are not above the typical ones, so the step looks like the jam's end.

**Test.** tests/history/test_shift_evidence.py: `test_wrong_unit_of_speeds_that_begins_in_a_jam_is_masked`, whose daily jam failed without the fix. Its other case is expected to fail.
