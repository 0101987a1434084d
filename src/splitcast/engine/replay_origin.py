"""The origin of a replay region: the end of the newest reading at any site.

Sites relay it with its distance from the site that has the reading. If that reading is removed, the
others only echo the origin to each other, so its distance grows until they all discard it.

A silent neighbor cannot withdraw an origin that it has relayed. So the sites also spread a count
of the removals, and such an origin expires if that count has risen since its source stated it.
"""

from collections.abc import Collection, Container
from typing import NamedTuple

MAX_DISTANCE = 64  # edges; twice the diameter of the reference region
MAX_REMOVAL_COUNT = 2**15 - 1  # of a frame; from there on, any origin may have been removed
RELAY_TIMEOUT_S = 30.0  # longer than a restart
MIN_RELAY_TIMEOUT_STEPS = 10


class Origin(NamedTuple):
    time: int
    distance: int = 0
    neighbor_id: str | None = None  # that has sent it
    may_be_removed: bool = False  # its source stated it before the last known removal

    def get_distance(self, receiver_id: str) -> int:
        """Return the distance to state in a frame. An origin is not returned to its sender."""
        return MAX_DISTANCE if receiver_id == self.neighbor_id else self.distance

    def is_withdrawn_by(self, later: "Origin") -> bool:
        """Return whether `later` shows that the sender has lost its own reading of this origin."""
        is_source = self.distance == 1 and self.neighbor_id == later.neighbor_id
        return is_source and (later.time, -later.distance) < (self.time, -self.distance)


class ReplayOrigins:
    """The newest origin of each neighbor. One thread may write while others read."""

    def __init__(self) -> None:
        self.origins: tuple[Origin, ...] = ()
        self.removal_count = 0
        self.own_time = 0  # the end of the site's own newest reading, at its last step

    def restore_origins(
        self, origins: Collection[Origin], removal_count: int, neighbor_ids: Container[object]
    ) -> None:
        """Keep those of `neighbor_ids`. Losing that of a former neighbor counts as a removal."""
        self.origins = tuple(item for item in origins if item.neighbor_id in neighbor_ids)
        self.removal_count = removal_count
        if any(item.neighbor_id and item not in self.origins for item in origins):
            self.observe_removals(removal_count + 1)

    def replace_origin(self, origin: Origin, removal_count: int) -> None:
        """`removal_count` is that of the sender of `origin`."""
        self.observe_removals(removal_count)
        if any(item.is_withdrawn_by(origin) for item in self.origins):
            self.observe_removals(self.removal_count + 1)
        if removal_count < self.removal_count or removal_count == MAX_REMOVAL_COUNT:
            origin = origin._replace(may_be_removed=True)
        others = tuple(item for item in self.origins if item.neighbor_id != origin.neighbor_id)
        self.origins = (*others, origin) if origin.distance <= MAX_DISTANCE else others

    def observe_own_time(self, own_time: int) -> None:
        """Without this, a site whose neighbors are all silent would keep an echo of its reading."""
        if own_time < self.own_time == self.select_origin(self.own_time).time:
            self.observe_removals(self.removal_count + 1)
        self.own_time = own_time

    def discard_relayed_origins(self, silent_ids: Container[object]) -> None:
        """A silent neighbor cannot report that another site's reading was removed."""
        self.origins = tuple(
            item
            for item in self.origins
            if not (item.may_be_removed and item.distance > 1 and item.neighbor_id in silent_ids)
        )

    def select_origin(self, own_time: int) -> Origin:
        return max((Origin(own_time), *self.origins), key=lambda item: (item.time, -item.distance))

    def observe_removals(self, removal_count: int) -> None:
        if removal_count > self.removal_count:
            self.removal_count = min(removal_count, MAX_REMOVAL_COUNT)
            self.origins = tuple(item._replace(may_be_removed=True) for item in self.origins)
