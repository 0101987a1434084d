# A repeated local time is read only where it is proven

## Problem

Release 0.6.0 took a row that arrived within 30 minutes of the second pass for the second pass, and corrected that with each detector's
remembered delay and order. A post of the first pass that is 60 to 90 minutes late has the same bytes, and overwrote the second pass (CN2). The memory
in turn rejected punctual feeds (IT3, IT4, CZ4), and differed between replicas and after a restart.

## Decision

A row gets a pass from a UTC offset, from both passes in order, from a second pass that has not begun, or from the source's `max_delay`. Anything else is
rejected, and the site raises `option_required`. The default of 30 minutes became a declaration, because only the operator knows whether a feed queues rows.

- **Order.** One step back in a detector's rows is the clock change only if the passes adjoin exactly. Up to 15 minutes may be missing at the change if the
  series continues on both sides of the hour. The rule that accepted passes of similar length is gone, as are two rules for tables of end times that have each
  time of day once; the latter costs such a table one more period a year.
- **`max_delay`** is ignored for a detector if any of its rows in the input is older than that. A feed that replays its queue after an outage usually shows
  itself so. It is at most 3,500 s, since a row that may be an hour late fits both passes.
- A second pass counts as begun from the start of its period, not the end, since the site accepts the running count of an unfinished interval.

## Cost

A live feed in local times without `max_delay` loses the second pass, one hour a year, until it is sent again with offsets. `site check-feeds` announces that.

## Limit

Corrections that follow the last row of the first pass, and begin at the first row of the hour, equal both passes in order.
