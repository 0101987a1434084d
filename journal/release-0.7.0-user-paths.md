# The upgrade, a newcomer's path, and the time of each new feature in 0.7.0

All figures are from 2 cores of a 32-vCPU VM whose other cores and disk were busy. They are single runs unless a number of runs is given.

## Upgrade from 0.6.0

`python -m verification.upgrade OLD_CHECKOUT`, with 42f09c94 as the old checkout.

| Commit | Conditions | Result |
|---|---|---|
| 4e66b3e4 | 4 cores that other jobs overloaded, with a load average of up to 380 | 197 passed, **8 failed** |
| 8597afd3 | 2 cores without other jobs | 205 passed |
| 8597afd3 | The same; only the operators' sites and restores, with 200 detectors each, so that they become blocks | 46 passed |

The 8 failures were all "trains" or "uses its neighbor" within a window of 4 s, and 6 of them were at sites that still ran 0.6.0. No check of steps, readings, backups or
commands failed, and neither the product nor the check was changed for the second run. In that run, a site's clients waited 2.6 to 4.0 s for its restart, and those of the replicated site 5.5 s.
The replica that is upgraded too early on purpose was silent for 14.6 s. At 200 detectors, the wait was 3.1 to 6.1 s.

## A newcomer's path

A clone without any data set ran `make demo` ([demo](demo.md#the-features-of-070)). A wheel and a git URL were installed into new virtual environments, and each ran the commands of
docs/operations.md and docs/cli.md for two sites: `region init`, `serve` and `invite`; `site enroll`, `import`, `run` and `approve`; a post and a forecast; `backup`, `doctor`, `gain` and
`audit`; `region create`, `cluster up` and `feed`. The wheel has exactly the tracked files of `src/`. The commands for systemd were not run.

- `evaluate --variants joint,local,trees` needs the extra `trees`, and its error says so. With it, 16 detectors and 5 days took 320 s beside other jobs.
- On that input, one sine wave plus independent noise at every detector, `joint` was **9.6% worse** than `local`. Neighbors have nothing to add there, and [the cause](accuracy-of-0.7.0.md#a-sine-wave-on-which-joining-lost-10) is probably a first Saturday.
- pip 23.2 refuses `splitcast[trees] @ git+file:///PATH`, and takes `git+file://localhost/PATH`.
- One `region create --sites 2` took 49 s instead of 3 s, and a forecast just before it was still `local_only` after 15 s. The disk was under pressure from other jobs.

## Time of each feature

`python journal/experiments/feature_timings.py DIRECTORY DETECTOR_COUNT BASE_PORT`. Each detector has 3 lanes, 2 days of 5-minute flows and speeds, and 100 nodes of a street grid.
There is one route per 5 detectors. A command's time includes about 0.5 s for its start. A request has the first and the median of 5 calls. All are wall seconds.

| Feature | Interface | 20 detectors | 5,000 detectors |
|---|---|---|---|
| Detectors from GeoJSON | `region list-detectors` | 0.4 | 0.5 |
| Links from OpenStreetMap | `region propose-links --max-distance 600` | 0.5 | **38** |
| Registrar | `region invite`; `site enroll` | 0.5; 0.9 | 0.7; 2.8 |
| Signed revisions | `region publish`; `site refresh`; `region health` | 0.6; 0.6; 0.2 | 1.7; 1.0; 0.3 |
| A new detector | `site update`; from then to its forecast | 1.1; 0.8 | 1.9; 0.3 |
| Mapping, JSON; XML | `site import --dry-run` | 0.9; 0.8 | 1.4; 1.6 |
| Mapping, JSON | HTTP post; Python client (medians) | 0.04; 0.04 | 1.3; 1.2 |
| Mapping, XML | HTTP post; Python client (medians) | 0.04; 0.04 | 1.7; 1.6 |
| Lanes | `site import --lane-column --dry-run`; `site check-feeds` | 0.8; 0.8 | 1.2; 2.1 |
| Pulled URL | `site source --dry-run`; saving it; from then to its readings | 1.3; 0.6; 1.8 | 1.9; 0.7; 2.1 |
| Routes | `site routes FILE` | 0.6 | 1.5 |
| All routes | HTTP; Python client | 0.007, 0.004; 0.002, 0.002 | 0.28, 0.027; 0.022, 0.027 |
| One route | HTTP; Python client | 0.003, 0.002; 0.002, 0.002 | 0.004, 0.003; 0.003, 0.002 |
| Suspects, in `/v1/detectors` | HTTP; Python client | 0.011, 0.006; 0.006, 0.006 | 0.095, 0.095; 0.081, 0.125 |
| DATEX II | HTTP | 0.006, 0.002 | 0.15, 0.026 |
| Gauges for alerts | HTTP | 0.006, 0.003 | 0.44, 0.075 |
| Forecasts; routes; suspects | The dashboard's first load in Chromium | 1.5; 1.6; 1.6 | 4.3; 4.4; 4.5 |
| Monitoring token; settings | `site add-token`; `site settings` | 0.6; 0.6 | 0.5; 0.5 |

The Python client reads only JSON, so DATEX II and the gauges have no row for it. MQTT, directory sources, the relay, SUMO and Alertmanager were not timed.
docs/sources.md and docs/membership.md have a national DATEX II feed and 4,000 members.

### The worst gap: `propose-links`

With its default distance of 3,000 m, the large input (a million directed segments) had not finished after 6 minutes.

| Part | Cause | Change | CPU time |
|---|---|---|---|
| Placing the detectors | Each one scanned every segment. | A band of latitudes by binary search, and a filter on the longitude | Reading and placing alone took 80 s. The whole command at 600 m now takes 37 s. |
| The search | It visited each bend, sorted an empty list there, and queued edges that it had settled. | It jumps to the next junction or detector, and queues only improvements. | 72 to 81 ms per detector before, and 41 to 46 ms after (3 alternating runs of 100 detectors, with equal links) |

At 3,000 m that grid would therefore still take about 4 minutes. It has a junction every 100 m, and most of its streets have no detector, so each search covers some 2,000 junctions
and yields 43 links. A compiled Dijkstra would need SciPy as a dependency, for a command that a region runs once.

The second gap was a poll over plain HTTP, which loaded the system's certificates each time: 65 ms of CPU for 192 detectors, and now 17.

## Files as people save them

342 variants of 8 small samples were read: `routes.csv`, GeoJSON, OpenStreetMap XML and its `detectors.csv`, a mapping, mapped JSON, mapped CSV, and a table with `--lane-column`.

| Finding | Result |
|---|---|
| A lane's unreadable speed, such as `98,5` without `decimal_mark`, left the mean of the other lanes: 88 instead of 94.6. The report called the speed missing. | Fixed: the reading has no speed. An empty speed or a listed code still leaves only that lane out. |
| A NUL or a terminal code after a route's id split the route in two. | Fixed: the file is refused. |
| `list-detectors` crashed in an ASCII locale, and wrote other locales' encodings. | Fixed, also in `propose-links`. |
| A mapped CSV with other header case, title rows or a `sep=` line is refused as `malformed`. | Kept, since a mapping states the labels and `header_rows`. |
