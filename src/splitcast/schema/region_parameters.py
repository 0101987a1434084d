"""The parameters on which all sites of a region agree."""

from typing import Literal

from msgspec import Struct
from msgspec.structs import force_setattr

from splitcast.schema.quantities import UNITS, Quantity


class RegionParameters(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    region_id: str
    seed: int
    created_at: int  # Unix seconds; region time 0
    interval_s: int = 60
    time_zone: str = "UTC"
    holidays: tuple[str, ...] = ()  # ISO dates in time_zone
    target: Quantity = "flow"
    unit: str = ""  # of the target, as stored and served; "" selects its default
    # Of the stored speeds, unless they are the target. Release 0.4.0 recorded none.
    speed_unit: Literal["km/h", "mph", "m/s", "unspecified"] = "unspecified"
    replay: bool = False
    synthetic: bool = False  # generated topology and readings
    step_period_s: float = 0.5
    history_days: int = 28  # training window

    def __post_init__(self) -> None:
        force_setattr(self, "unit", self.unit or UNITS[self.target][0])

    def get_speed_unit(self) -> str:
        return self.unit if self.target == "speed" else self.speed_unit


def get_default_history_days(interval_s: int) -> int:
    """A longer window lowers the error, but minute readings fit a site's memory for 28 days."""
    return 56 if interval_s >= 300 else 28
