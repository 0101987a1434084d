# QN2: An idle site with one voter delays the request after a large response

State: fixed

Found by the independent tester `flood`, a model, with `flood/only_voter_delays_light_use.py`. After each response of 365 KB, the next request took 60 to 100 ms, and otherwise under 1 ms. No release had the send window.

**Cause.** The window grows only when another voter acknowledges a probe. Without one, the limit was lifted only while responses were being sent, so each burst first met the initial window of 128 KiB, and waited for the monitor's next check.

**Fix.** A replica that had no link when a probe was last due has no limit, until a probe finds one.

**Cost.** After a replica's links have come back, its first burst is unlimited for up to 0.1 s.

**Test.** tests/replica/test_uplink_monitor.py: `test_only_voter_has_no_limit_between_its_responses`. The script's delays are now all under 1 ms.
