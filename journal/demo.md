# A demo that shows a real error within a minute

## Problem

The demo must show a running error within a minute, but the first label of a 15-minute forecast takes
15 minutes. It must also make the effect of a failed site visible.

## Data time

| Option | Result |
|---|---|
| Wall-clock region | Not built: no error for 15 minutes |
| Show the training loss | Not built: it is measured on training rows, not on served forecasts |
| Replay region at 60x | Chosen. The sites' own scorer reports an error 15 s after the first forecast. |

A higher speed is no use: an embedding must be within one interval of the forecast's origin, and at
60x the origin already moves every second step. The feed starts just before a workday's morning peak,
so that the chart moves at whatever hour the demo runs. That choice is unfavorable to persistence
(MAE 12.5 at 60 minutes against 2.7 for the profile), so the table shows the profile too.

At one site after 176 updates, MAE at 15 / 30 / 60 minutes was 2.11 / 2.39 / 2.65 served,
2.12 / 2.38 / 2.66 for the fallback and 2.29 / 2.43 / 2.68 for the profile. The demo's first minutes
show learning, and no gain from neighbors. The generator was not changed to produce one.

Seconds from start until all 12 sites were joint and had an error, on 2 shared cores:
35, 143, 29, 32, 30, 31. During the 143 s run the machine's load average was about 260, and a second
demo on other cores fell to a fifth of its peer traffic and to `local_only` at about the same time.
Whether the disk or the CPU was the limit was not determined. The cost of 60x is visible there: a
neighbor that is 2 s behind is already two origins behind.

## Restarts

The supervisor of `cluster up` restarts a site after 0.1 s, which is too soon to watch on a page that
polls once a second. The demo uses the same `SiteProcess` with an 8 s delay, and one thread per site,
so that a paused site delays no other row.

## Pages

The first pages were plain ES modules and SVG; dashboard.md describes their replacement. The map has its own token: a loopback port is open to other
local users and to web pages, and the map can signal processes.

The first screenshot showed a flat "actual" line, which looked like a chart bug. The detector was in
one of the generator's stuck hours: stuck readings count as labels in the running error.

## Installation

`make demo` installed the whole lock file: 564 MB, of which Playwright, mypy and matplotlib were most. It now
installs the project with the lock file as a constraint, so there is still one lock file: 174 MB in 20 s.
NumPy is 73 MB of that.

## Scripted events

The generator's random variation is local, so an outage by itself leaves neighbors little to add. Two events
were tried during the 90-minute outage, with the pretrained model before its final training run:

| Event | Actual / forecast / typical, veh/h | Outage MAE, served / fallback |
|---|---|---|
| The queue of a neighbor's incident reaches four of the site's detectors | 850 / 2,400 / 2,650 at the nearest | 259 / 263 |
| Demand falls by 35% in the whole region | 1,100 / 1,160 / 1,620 over the site | 242 / 543 |

The demo shows the second, and its page in docs/ states the first as a limit. The event was chosen because
neighbors can carry it, so its gain is an illustration and no measure of accuracy.

## The features of 0.7.0

The demo had 12 equal sites on a lattice, flows only, and posted feeds, so it showed none of the release's features. It now has a hub of 192 detectors
inside a ring of 8 sites. The table and the map have one line per feature, read from the hub's API.

| Decision | Why |
|---|---|
| 9 sites, and 14 days of history instead of 28 | The table and the five lines fit 24 rows, and the start is shorter although every detector now has speeds. |
| The generator derives speeds from its own incidents | Deriving them from the flow, as the national load does, makes a queue look like an empty, fast road. The flows are bit for bit those of 0.6.0. |
| The dead detector fails 8 hours before the start | As a timed event it would be invisible most of the time. At 1 hour it was also `undecided`, with a red warning that lasted for 5 minutes. |
| The hub pulls with `{{since}}` from the map's server | The outage is then filled by the product's own mechanism. A 503 during the outage was considered; a frozen feed needs no further code. |
| `no_proxy` is set for the sites | A source follows `http_proxy`, also to loopback. |

On 2 cores of a busy VM, the first table took 25.9 and 25.3 s before, and 57.1 and 15.0 s after (CPU time of the demo's own process and its reaped children: 14 to 16 s, and 10 s).
Four further starts took 13 to 16 s. The machine's I/O pressure was high around the 57 s run, but the cause was not proven. `make demo` in a fresh clone printed its first table
after 62 s, installation included, and then used 0.74 cores.

The first version used 1.2 cores, and with a browser on the same 2 cores the hub lost all neighbors again and again. The source's process took 0.135 cores: each poll
loaded the system's certificates, also for plain HTTP. Without that it takes 0.033. The demo also polls the sites once a second instead of twice.
Some sites still report an overload for the first 20 s, for 2 steps that they shed while the others start.
