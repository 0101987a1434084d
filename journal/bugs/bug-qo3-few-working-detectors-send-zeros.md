# QO3: A site with a few scattered working detectors sends zeros

State: no bug

Found by the independent tester `surge`, a model (`surge/empty_from_top_of_hour.py`). With 5 of 11 detectors working, the site's embedding is empty from the next hour on. With all of them silent, it still has the expectations.
[A run on several machines](../several-machines.md) showed the same.

**Cause.** The working detectors are too few for a pool, and the earlier pools are kept only while almost the whole feed is down.

**Why it stays.** That is the documented rule, and the neighbors report it as `neighbor_empty`. Keeping the earlier pools would send only their usual curves. Each would have one or two members whose profile still changes, so its change from
day to day would follow those members for weeks. And a kept pool lasts for its hour, so it would delay the live channels of a pool that becomes possible meanwhile. Neither effect was measured.
