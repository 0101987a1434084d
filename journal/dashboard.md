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
