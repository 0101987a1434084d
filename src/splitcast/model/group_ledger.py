"""Keeps a site from sending overlapping groups for the same time.

Training batches describe past times, and the difference of two overlapping groups' means at one
time is a reading. So a group is withheld for all times up to its creation if any of its members was
sent in another group before. A retired member makes the rest of its group a new group.
"""

from collections.abc import Collection, Sequence

import numpy as np
import xxhash

from splitcast.model.edge_layout import Group, compute_group_digest
from splitcast.schema.array_updates import freeze_array
from splitcast.schema.arrays import Booleans, Integers

_PENDING = np.iinfo(np.int64).max
_UNKNOWN_DIGEST = 0  # the detector may have been in any group up to the row's origin


class GroupLedger:
    """`state` has a row for each detector ever sent: its id's hash, its last group's digest, and
    the last origin for which that group is withheld.
    """

    state: Integers
    is_recorded: bool  # `state` has the current groups

    def __init__(self, groups: Sequence[Group], own_ids: Collection[str]) -> None:
        """`groups` are those of the manifest, which may have retired members."""
        self._published_groups, self._own_ids = groups, own_ids
        self.groups = [tuple(name for name in group if name in own_ids) for group in groups]
        self.load_state(None)

    def load_state(self, state: Integers | None) -> None:
        """Without a state, the groups of the manifest count as sent, with all their members."""
        if state is None:
            digests = ((x, compute_group_digest(x)) for x in self._published_groups)
            rows = [(_hash_id(name), digest, -1) for group, digest in digests for name in group]
            state = np.array(rows, np.int64).reshape(-1, 3)
        self.state = freeze_array(state)
        self._rows = {x: (y, z) for x, y, z in state.tolist()}
        self._members = [[_hash_id(name) for name in group] for group in self.groups]
        self._digests = list(map(compute_group_digest, self.groups))
        last_origins = []
        for members, digest in zip(self._members, self._digests, strict=True):
            sent = [self._rows[key] for key in members if key in self._rows]
            origins = (y if x in (digest, _UNKNOWN_DIGEST) else _PENDING for x, y in sent)
            last_origins.append(max(origins, default=-1))
        self._last_origins: Integers = np.array(last_origins, np.int64)
        self.is_recorded = False

    def withhold_groups(self, last_origin: int) -> None:
        """Withhold all groups up to last_origin, since `state` may lack some that were sent."""
        rows = [
            (key, _UNKNOWN_DIGEST, max(last_origin, self._rows.get(key, (0, -1))[1]))
            for key in sorted({*self._rows, *map(_hash_id, self._own_ids)})
        ]
        self.load_state(np.array(rows, np.int64))
        self.record_groups()

    def find_withheld_groups(self, origins: Integers, live_origin: int) -> Booleans:
        """Return [origin, group]. No earlier group was sent for a time after live_origin."""
        if not self.is_recorded:
            self._last_origins[self._last_origins == _PENDING] = live_origin
        return origins[:, None] <= self._last_origins

    def record_groups(self) -> None:
        """Add the current groups to `state`. The step that calls it must save `state`."""
        if not self.is_recorded and _PENDING not in self._last_origins:
            self.is_recorded = True
            for members, *row in zip(
                self._members, self._digests, self._last_origins.tolist(), strict=True
            ):
                self._rows.update(dict.fromkeys(members, (row[0], row[1])))
            rows = [(key, *row) for key, row in self._rows.items()]
            self.state = freeze_array(np.array(rows, np.int64).reshape(-1, 3))


def _hash_id(detector_id: str) -> int:
    return xxhash.xxh3_64_intdigest(detector_id.encode()) >> 1
