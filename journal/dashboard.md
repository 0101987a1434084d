# An overview-first dashboard

## Problem

The page showed one of 50 ids at a time under training counters, and a review found eight ways in
which it misled. A control room asks which roads will be abnormal soon.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Chart | Our own SVG had no tooltips, bands or time zones. | uPlot, 51 KB, with no build step and no inline styles, so the content security policy stays strict. |
| Map | Our own SVG scaled its labels with the region, so they were unreadable at 60 sites. | Leaflet without tiles, 148 KB: zoom, touch and labels of fixed size. Both pages share it. |
| Ranking | A plain percentage ranks 0.3 against 0.1 vehicles a minute first. | The denominator has a floor. Also requiring the typical value to be outside the 80% interval was tried: it hid a road forecast at -67%, because intervals are widest in an incident. |
| The chart's future | Forecasts from old origins contradicted the current one. | Earlier forecasts end at the origin. |
| Units | Vehicles per interval | Vehicles per hour, like capacities |

## What the screenshots showed

- Opposite carriageways are 80 m apart, so one hid the other and could not be clicked. Each now moves a few
  pixels to its right.
- A stopped feed put the same badge on 50 rows, and a UTC timestamp in the banner. A shared flag is stated
  once, and times in problems are shown in the region's zone.
- On a phone the gain and its interval were the columns that scrolled out of view. The errors are hidden there.

At 2,000 detectors the first table appears after 1.1 s and a change of horizon takes 48-101 ms in Chromium.

## Firefox

Playwright cannot open a context in Debian's Firefox ESR (`emulation.setMediaFeaturesOverride`: unknown
command), Debian has no geckodriver, and Mozilla's `marionette_driver` adds 19 packages. The test speaks
WebDriver BiDi through `websockets` instead.

## Acting on what the page shows

Release 0.4.0 showed that something was wrong, and offered nothing to do about it.

| Question | Options | Choice |
|---|---|---|
| Since when a detector is flagged | The first poll that saw the flag restarts with the page or the site. The archive has the flags, but a scan for an old one decodes every record, and the archive has gaps. | The history: the end of the last normal reading. 25 ms of CPU for 2,000 silent detectors. |
| One start per detector, or per flag | One per detector was built first. A closed road whose feed then failed read "no readings since" the closure's start. A repeated value that is flagged but not masked read "since now". | Per flag |
| Since when any other problem lasts | Each of about 30 constructors could state it. | One clock per process stamps the list. The server builds its list on demand, so it also does that every 30 s. The page says "noticed", since a restart resets it. |
| The CSV's unit | Always vehicles per hour would make `format` change the values, unlike in `/v1/forecast`. | `units=display`, which the page sends. The conversion moved from JavaScript to `display_unit.py`, so the page, the CSV and the gain report share it. |
| A long archive CSV | Pages need a header that `curl` users do not see, so a cut file would look complete. | Whole or refused. The limit of 100,000 rows takes 0.8 s of CPU, or 1.9 s with four included fields. |
| A road that reopens early | Deleting the closure would turn its zeros into ordinary readings. | "End now" declares the shorter closure, and then deletes the longer. |
| A typed time at a clock change | The API asks for an offset, which a `datetime-local` input cannot hold. | The page resolves it: a repeated time widens the period, and a skipped one is refused. |
| Ranking with congestion | By probability alone, a road at -60% flow ranks below every 1% risk. | Risks from 20% first, then closed and unusual roads, then the other risks. |
| Two demos at once | Ports were released between provisioning and the sites' start, and while a killed site was down. | They stay bound, without listening, for the whole run. |

The typed date went blank because every poll wrote the input's `max` and default. The page also treated a failed
`/v1/actuals` as a dead site, so a stalled worker hid the forecasts that the server still served.
