"""The origin of a replay region: the end of the newest reading at any site.

Sites relay it with its distance from the site that has the reading. If that reading is removed, the
others only echo the origin to each other, so its distance grows until they all discard it.
"""

from collections.abc import Container, Iterable
from typing import NamedTuple

MAX_DISTANCE = 64  # edges; twice the diameter of the reference region
RELAY_TIMEOUT_S = 30.0  # longer than a restart


class Origin(NamedTuple):
    time: int
    distance: int = 0
    neighbor_id: str | None = None  # that has sent it

    def get_distance(self, receiver_id: str) -> int:
        """Return the distance to state in a frame. An origin is not returned to its sender."""
        return MAX_DISTANCE if receiver_id == self.neighbor_id else self.distance


class ReplayOrigins:
    """The newest origin of each neighbor. One thread may write while others read."""

    def __init__(self) -> None:
        self.origins: tuple[Origin, ...] = ()

    def restore_origins(self, origins: Iterable[Origin], neighbor_ids: Container[object]) -> None:
        self.origins = tuple(item for item in origins if item.neighbor_id in neighbor_ids)

    def replace_origin(self, origin: Origin) -> None:
        others = tuple(item for item in self.origins if item.neighbor_id != origin.neighbor_id)
        self.origins = (*others, origin) if origin.distance <= MAX_DISTANCE else others

    def discard_relayed_origins(self, silent_ids: Container[object]) -> None:
        """A silent neighbor cannot report that another site's reading was removed."""
        self.origins = tuple(
            item
            for item in self.origins
            if item.distance <= 1 or item.neighbor_id not in silent_ids
        )

    def select_origin(self, own_time: int) -> Origin:
        return max((Origin(own_time), *self.origins), key=lambda item: (item.time, -item.distance))
