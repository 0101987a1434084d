"""The unit in which people see a region's target: on the dashboard, and in its downloads."""

from typing import Annotated

from msgspec import Meta, Struct

from splitcast.schema.quantities import UNSPECIFIED_UNIT
from splitcast.schema.region_parameters import RegionParameters


class DisplayUnit(Struct, frozen=True):
    name: Annotated[str, Meta(description="For example veh/h")]
    factor: Annotated[float, Meta(description="Converts a value of the API to this unit")]
    decimal_count: Annotated[int, Meta(description="The decimals that are worth showing")]


def get_display_unit(parameters: RegionParameters) -> DisplayUnit:
    target = parameters.target
    units = {
        "vehicles/interval": DisplayUnit("veh/h", 3600 / parameters.interval_s, 0),
        "fraction": DisplayUnit("% occupancy", 100, 2),
        "percent": DisplayUnit("% occupancy", 1, 2),
        UNSPECIFIED_UNIT: DisplayUnit(f"{target} units", 1, 1 if target == "speed" else 4),
    }
    return units.get(parameters.unit, DisplayUnit(parameters.unit, 1, 1))
