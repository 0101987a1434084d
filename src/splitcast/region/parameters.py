"""The parameters of a new region, and which of them may change later."""

import secrets
import time
from datetime import date
from typing import Any

from msgspec.structs import asdict, replace

from splitcast.errors import InputError
from splitcast.region.manifest_file import validate_parameters
from splitcast.schema.quantities import UNITS, UNSPECIFIED_UNIT
from splitcast.schema.region_parameters import RegionParameters, get_default_history_days

FIRST_HOLIDAY_YEAR = 2000  # recorded readings may be replayed
HOLIDAY_YEARS_AHEAD = 20
# The others define saved steps and readings.
MUTABLE_PARAMETERS = {"holidays", "history_days", "speed_unit"}


def validate_parameter_change(current: RegionParameters, changed: RegionParameters) -> None:
    current_values = asdict(current)
    if current.unit == UNSPECIFIED_UNIT:  # naming it changes no stored value
        current_values["unit"] = changed.unit
    for name, value in asdict(changed).items():
        if name not in MUTABLE_PARAMETERS and value != current_values[name]:
            raise InputError(
                f"the manifest changes {name} from {current_values[name]!r} to {value!r}, "
                "which would invalidate this site's state; undo that, or use a new site directory"
            )


def restore_fixed_parameters(
    current: RegionParameters, changed: RegionParameters
) -> RegionParameters:
    """Return `changed` without the changes that `validate_parameter_change` rejects."""
    return replace(current, **{name: getattr(changed, name) for name in MUTABLE_PARAMETERS})


def create_parameters(**fields: Any) -> RegionParameters:
    """Return validated parameters with a new region_id. A field that is None takes its default."""
    defaults: dict[str, Any] = {"speed_unit": UNITS["speed"][0]}
    parameters = RegionParameters(
        region_id=secrets.token_hex(8),
        created_at=int(time.time()),
        **defaults | {name: value for name, value in fields.items() if value is not None},
    )
    if fields.get("history_days") is None:
        history_days = get_default_history_days(parameters.interval_s)
        parameters = replace(parameters, history_days=history_days)
    validate_parameters(parameters)
    return parameters


def list_public_holidays(code: str) -> tuple[str, ...]:
    """Return the ISO dates for an ISO 3166 code such as "NL" or "US-CA"."""
    import holidays  # slow to import, and most commands do not need it

    country, _, subdivision = code.upper().partition("-")
    subdivisions = holidays.list_supported_countries().get(country, ())
    subdivision = {name.upper(): name for name in subdivisions}.get(subdivision, subdivision)
    years = range(FIRST_HOLIDAY_YEAR, date.today().year + HOLIDAY_YEARS_AHEAD + 1)
    try:
        calendar = holidays.country_holidays(country, subdiv=subdivision or None, years=years)
    except NotImplementedError as error:
        raise InputError(
            f"no public holidays are known for {code!r}; expected a code such as NL or US-CA"
        ) from error
    return tuple(day.isoformat() for day in sorted(calendar))
