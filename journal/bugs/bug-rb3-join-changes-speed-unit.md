# RB3: `site join` silently changed the unit of a site's speeds

State: fixed

Found by the independent tester `upgrade`, a model. An operator set `speed_unit = "mph"` as the upgrade steps ask. After the next join, 60 mph was served as
60 km/h, and new speeds were stored in km/h. If the maintainer set it instead, the speeds of other operators got that unit.

**Cause.** `speed_unit` describes the store of one site, but a join copied it from the region's manifest.

**Fix.** A join keeps the site's value unless that is `unspecified`, and prints a note whenever the two differ. `region health` accepts a site's own unit.
Refusing the join was rejected on paper: in a region with both units, it would have needed an option at every join.

**Cost.** An edit of `speed_unit` in the maintainer's manifest now reaches only new sites and those with `unspecified`.

**Test.** `test_join_keeps_the_unit_of_the_stored_speeds`, which failed before the fix. Both variants of the tester's script pass. A test of `region health`
expected a join for a changed `speed_unit`, and now changes `history_days` instead.
