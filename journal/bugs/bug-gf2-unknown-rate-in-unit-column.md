# GF2: An unknown rate in a unit column is ignored

State: fixed

**Found by** a model that reviewed the change.

`unit=Kfz pro Stunde` or `unit=x10` was stored as a count, although the same value under any other label refused the input. The column has
a role, so it was no unread column, and a value that is no unit was taken for a device's name. A value with a unit hint is now an unknown unit.
Likewise, `kesto=60` stopped refusing once the zone and the units were stated, although neither states a period. It is now a hint of its own.

Tests: `test_unit_column_with_an_unknown_rate_or_scale_stores_nothing` and `test_constant_duration_refuses_an_input_until_its_period_is_stated`.
