"""The quantities that detectors measure, their units, and the horizons of a forecast."""

from typing import Literal

HORIZONS_MIN = (15, 30, 60)

Quantity = Literal["flow", "speed", "occupancy"]

UNSPECIFIED_UNIT = "unspecified"  # whatever unit the readings have
# The first unit of a quantity is its default.
UNITS: dict[Quantity, tuple[str, ...]] = {
    "flow": ("vehicles/interval",),
    "speed": ("km/h", "mph", "m/s", UNSPECIFIED_UNIT),
    "occupancy": ("fraction", "percent", UNSPECIFIED_UNIT),
}
METERS_PER_SECOND = {"km/h": 1 / 3.6, "mph": 0.44704, "m/s": 1.0}  # by unit of speed
DECIMAL_COUNTS: dict[Quantity, int] = {"flow": 2, "speed": 2, "occupancy": 4}  # in the API
