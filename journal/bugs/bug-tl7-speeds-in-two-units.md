# TL7: Speeds beside flow are stored in two units, or labelled wrongly

State: fixed in 0.7.0: a manifest without `speed_unit` means `unspecified`.

**Found by** the independent tester `tools`, a model. With `speed_unit = "unspecified"`, a post that stated mph stored
100 beside the history's 62. A region of 0.4.0 served 62 mph as 62 km/h.

**Cause.** The parser knew only the stored unit of the target. A manifest without `speed_unit` means km/h.

**Fix.** The parser converts to the region's `speed_unit`, which may now be `mph` or `m/s`. While it is unspecified, a
file that needs a conversion is refused, and a request's speeds are ignored and counted. `region create` also takes the
unit from a header.

**Open.** Release 0.4.0 recorded no unit, so no migration can find it. Calling all of its regions unspecified would stop
the speeds of every feed that states mph and is converted correctly. The operator sets `speed_unit`.

**Tests.** `tests/ingest/test_speed_unit.py`, which has the expected failure.
