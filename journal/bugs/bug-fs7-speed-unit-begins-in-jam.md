# FS7: A wrong unit of speeds that begins in a jam is followed without a flag

State: fixed

Found by the independent tester `forecast-check`, a model. It served 95 mph for 60. 0.5.0 has it too.

**Cause.** The median speed had to exceed the free-flow speed in the row of the step. The jam's end is gradual, so no later row has a step.

**Failed attempts.** Requiring only the fastest tenth of the detectors left 5 of 150 daytime starts in METR-LA mostly unmasked, against 10. But the tester `last-b`, a model, found that it
masked true speeds at 16 of 700 sites after roadworks ended, so it was undone. Masking any level 1.4 times above the highest usual speeds would mask a gradual change for good, and was not built in.

**Fix.** Nothing more is masked. If most speeds rise by 1.2 from one hour to the next, and one of those exceeds its envelope, all of those are flagged. The interval of a flagged speed
reaches down to its level divided by 1.609, since the envelope may hold no jam at that hour. A jam that covers every detector still hides the change, which docs/screening.md lists as a limit.

**Tests.** tests/history/test_inference_limits.py: `test_wrong_unit_of_speeds_is_flagged_in_the_jam_in_which_it_begins` and `test_interval_of_a_jam_in_a_wrong_unit_covers_both_speeds`.
