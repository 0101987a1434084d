# Results by promise

`load_and_check.py` made 6 complete runs with 84 faults: three on 17aebb9c, and three on later commits of the bug round. The site forecast occupancy in percent, and had two neighbors,
14 or 1,100 detectors, and three voters with one serving-only replica or one voter with two. The faults were kills, stops and pauses of replicas, servers, workers and neighbors,
repeated short pauses, reboots without a loss of writes, and erased disks. A promise that is not listed was not exercised.

| Promise | Result | Violations of checked | Note |
|---|---|---|---|
| B12, S14, S7 | held | 0 of 138,925 | Each served step and tag is in its site's audit log. |
| B13, S15 | held | 0 of 86,528 | Against the site's step, and the neighbor's served step. |
| B14, R4 | held | 0 of 52,367 | Over HAProxy and all replicas. |
| S6, A24, A26, A27, A34, R6, R10, R16 | held | 0 of 28,909 | Cells of small posts by HAProxy, the Python client and direct connections. No failed post replaced a later one. |
| S16, A12 | held | 0 of 52,397 | |
| S20 | held | 0 of 52,367 | Only `latest_reading` was checked. |
| S21, A11 | **broken** | 0 of 52,367 | QA3. In the load, no origin went backward. |
| R1 | **broken** | | QA4. |
| R2 | held | 0 of 12,134 | Exports and audit logs, also of serving-only replicas. |
| R7, A7 | **broken** | | QA2. |
| R7, O27 | **broken** | 28 of 405 | Seen only in the record, on saturated cores. See the first lead in FINDS.md. |
| R8, A8, V5 | held | 0 of 876 | |
| R11 | held | 0 of 840 | Annotations through HAProxy, listed at every replica. |
| R13, R18 | held | | Serving-only replicas took posts and commands, and replaced their disks. |
| R19 | held | | One recovery at a serving-only replica of three voters. |
| R30 | **broken** | | QA3 and QA4. |
| R38, R40 | **broken** | | QA5. |
| R42 | **broken** | | A rolled-back only voter answers 503; see QA5. The load had no false report in 23 statuses. |
| A41 | **broken** | 0 of 12,486 | QA3. In the load, HAProxy answered each request for a forecast while a majority ran. |
| D18 | held | 0 of 927,000 | Cells of interrupted posts of 9,000 rows, repeated under their keys through HAProxy, and then corrected. |
| A19, O8, O12, O29 | held | | One response of each format, in each unit of occupancy. |
| F44 | **broken** | | QA1. |
| F66 | held | | One declared closure at an occupancy site. |
