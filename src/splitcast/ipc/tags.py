"""The tags of a forecast, which a server reads without decoding its values."""

from collections.abc import Sequence
from math import inf

from msgspec import Struct


class Tags(Struct, gc=False):
    """What changes with every step of a forecast, and for how long that stays valid."""

    content: object  # equal for forecasts that differ only in their steps
    step: int
    neighbor_steps: dict[str, int]
    expiry_time: float = inf  # on `read_monotonic`
    # The forecast is current while `versions[0] == version`. By default, ask for every request.
    versions: Sequence[int] = (0,)
    version: int = -1
