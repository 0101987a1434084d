# IX10: After the upgrade, a feed that states mph loses its speeds

State: a documented refusal since 0.7.0. The problem `speed_unit_required` and `site check-feeds` name the setting.

**Found by** the independent tester `ingest-changes`, a model. In a region that 0.5.0 created from a file with `Speed
(mph)`, posted speeds are ignored and counted, and imports are refused.

**Cause.** 0.5.0 wrote `speed_unit = "unspecified"` both for such speeds, which it stored in km/h, and for speeds
without a unit. The fix of TL7 converts nothing to an unspecified unit.

**Fix.** None: nothing stored distinguishes the two regions, and undoing TL7 would silently mix two units, which is
worse. The operator sets `speed_unit`; the import's error now says when that is km/h.

**Tests.** `tests/ingest/test_speed_unit.py`, which has the expected failure.
