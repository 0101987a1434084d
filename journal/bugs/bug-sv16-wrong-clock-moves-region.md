# SV16: one site's wrong clock moves the region's step

State: partly fixed

Recorded in earlier journal entries, and shown by the independent tester `known`, a model, in three cases.

| Case | Cause | Now | Test |
|---|---|---|---|
| A fast clock drove its only neighbor | One fast neighbor counted as "all are fast" | Two are needed. A leaf with a slow clock reports `neighbor_clock_ignored`. | `test_fast_clock_of_the_only_neighbor_is_ignored` |
| Five wrong starts isolated the site | The jumps added up beyond the accepted range | The sum is capped inside that range | `test_repeated_starts_with_a_wrong_wall_clock_do_not_isolate_a_site` |
| An unanswered start, 30 days ahead, moves all step numbers | The wall clock is the only source | Open. Any neighbor's frame now prevents it, not only a serving one's. | `test_unanswered_start_with_a_wrong_wall_clock_does_not_move_the_step`, expected to fail |

The last case has no fix. An isolated site reads a checkpoint of time t and a clock of t + 30 days. In one run the clock is wrong. In another it is
right, and the disk is an image of time t, after which the site has served 30 days of steps. All inputs are equal, and in the second run P5
demands the jump and P8 forbids waiting. Once the step is served, neighbors must follow it or lose the edge for 30 days. Comparing boot ids
was rejected on paper: wall clocks go wrong at reboots, and a machine snapshot restores the id.

A model that did not write this argument checked it, and it holds. The kernel's flag for a synchronized clock does differ between the two runs, but many hosts and containers never set it, and P8 forbids those to wait.
The systemd units start after `time-sync.target`.

**Why SV2's fix stays.** 0.5.0 capped this jump at 91 days, so an error beyond that now moves the steps further. The cap prevented no jump, and a
larger one has the same effects as a small one: it breaks no promise by itself. But the cap took the step back by months with right clocks, which
breaks P5. By the two runs above, any cap does that for a disk that is older than the cap.

Any other jump is limited to a year ([SV39](bug-sv39-jump-of-years-accepted.md)).
