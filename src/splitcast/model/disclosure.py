"""Which detectors may contribute to the embeddings and gradients that leave the site.

A slot carries the mean of a pool: a set of working detectors. At one time, pools are disjoint. A
group with enough working members is its own pool, and others are merged if they are many.
A pool is sent with all of its members or not at all, so no late reading gives a second version.

A pool's label is a positive number with its size and a digest of its members. A detector has the
label of its pool, or 0 without one. If no member of a group has one, its first detector may have
the negated label of a nearby pool, which the group's slot then carries.

A count of a few vehicles has so few likely values that the mean of 3 detectors, or the sign of a
forecast error, often gives it away. Such low-count detectors have stricter rules, for their speeds
too. journal/leakage.md has the measurements behind the thresholds.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

import numpy as np

from splitcast.compiler.shared_functions import compile_function
from splitcast.model.config import ModelConfig
from splitcast.model.features import Inputs
from splitcast.schema.arrays import Booleans, Floats, Integers

# A merged pool exceeds this multiple of `group_size`, since a neighbor would otherwise learn
# more than from the slots of the intact groups alone (journal/slots-with-dead-detectors.md).
MERGED_SIZE_FACTOR = 2
# Of the groups, which must have too few working members before any is merged. Merging a few would
# add their detectors to what a neighbor learns, without coarsening the other slots.
MIN_INCOMPLETE_SHARE = 0.3
FOLLOWED_GROUP_COUNT = 3  # the nearest ones, whose pool the slot of a dead group may carry
DIGEST_BITS = 44
BLOCKED_LABEL = 1  # of a pool of size 0, which is never sent


class PoolingInputs(Protocol):
    """The fields of `Inputs` that the rules for embeddings read."""

    @property
    def expectations(self) -> Floats: ...

    @property
    def has_profile(self) -> Booleans: ...

    @property
    def has_reading(self) -> Booleans: ...


class Pooling(NamedTuple):
    live_weights: Floats  # [B, D, G] of each detector in the live channels of a group's slot
    expectations: Floats  # [B, EXPECTATION_COUNT, G]


class DisclosureRules:
    """Forms the pools of one list of groups, and decides which of them a row may send."""

    def __init__(
        self,
        group_sizes: Sequence[int],
        config: ModelConfig,
        find_nearby_groups: Callable[[int], Sequence[int]],
        detector_hashes: Sequence[int],
    ) -> None:
        """The detectors are in the order of their groups.

        `find_nearby_groups` returns the indexes of the groups that one may be merged with, the
        nearest first.
        """
        self._config, self._find_nearby_groups = config, find_nearby_groups
        self._starts: Integers = np.cumsum([0, *group_sizes[:-1]])
        self._groups: Integers = np.arange(len(group_sizes)).repeat(group_sizes)  # by detector
        self._digests = np.array(detector_hashes, np.int64) % (1 << DIGEST_BITS)
        quiet_size = max(config.low_count_group_size, config.group_size)
        self._min_sizes = np.array([config.group_size, quiet_size], np.float32)

    def form_pools(self, has_reading: Booleans, is_free: Booleans, mean_counts: Floats) -> Integers:
        """Return [D]: labels for the detectors of is_free, which have a profile and no pool.

        has_reading [3, D] is one row of `Inputs`. Detectors without a reading in the 2 newest bins
        are pooled apart from the others, since a pool needs the same bins of all its members.

        A low-count group has a low-count member, and too few busy ones to hide it. They form
        larger pools. A detector whose mean count is NaN hides nothing, and is no low-count one.
        """
        config, labels = self._config, np.zeros(len(is_free), np.int64)
        if not is_free.any():
            return labels
        is_busy = _find_busy_detectors(mean_counts, config)
        is_low = self._count_members(mean_counts < config.low_count) > 0
        is_low &= self._count_members(is_busy) < config.group_size
        is_recent = has_reading[1:].any(axis=0)
        for is_member in (is_free & is_recent, is_free & has_reading[0] & ~is_recent):
            if not is_member.any():
                continue
            counts = self._count_members(is_member)
            busy_counts = self._count_members(is_member & is_busy)
            pools = self._merge_groups(np.where(is_low, 0, busy_counts).tolist())
            if _is_hidden(counts[is_low].sum(), busy_counts[is_low].sum(), self._min_sizes):
                np.copyto(pools, self._divide_low_groups(counts * is_low), where=is_low)
            is_member = is_member & (pools[self._groups] >= 0)
            indexes = pools[self._groups[is_member]]
            digests = np.zeros(len(pools), np.int64)
            np.bitwise_xor.at(digests, indexes, self._digests[is_member])
            labels[is_member] = np.bincount(indexes)[indexes] << DIGEST_BITS | digests[indexes]
        if labels.any():
            slot_labels = np.maximum.reduceat(labels, self._starts)
            for group in np.flatnonzero((slot_labels == 0) & ~is_low).tolist():
                nearest = self._find_nearby_groups(group)[:FOLLOWED_GROUP_COUNT]
                labels[self._starts[group]] = -next(filter(None, slot_labels[list(nearest)]), 0)
        return labels

    def compute_pooling(
        self, inputs: PoolingInputs, mean_counts: Floats, labels: Integers
    ) -> Pooling:
        """`labels` are [B, D]. A slot is zero unless all members of its pool have a profile.

        Its live channels also need enough members with varying readings, and in each of the 2
        newest bins a reading of all members or of none.
        """
        slot_labels = np.maximum.reduceat(labels, self._starts, axis=1)
        slot_labels = np.where(slot_labels > 0, slot_labels, -labels[:, self._starts])[:, None]
        return Pooling(
            *_compiled_pooling.run(
                labels[:, :, None] == slot_labels,
                (slot_labels >> DIGEST_BITS).astype(np.float32),
                inputs.expectations,
                inputs.has_profile[:, None],
                inputs.has_reading,
                _find_busy_detectors(mean_counts, self._config),
                self._min_sizes,
            )
        )

    def find_exposed_pools(
        self, mean_counts: Floats, labels: Integers, is_changed: Booleans
    ) -> Booleans:
        """Return the members of the pools whose changed members are too few to be hidden.

        The result, `labels` and `is_changed` are [D], or [version, D] for independent versions.
        """
        if not (is_changed := is_changed & (labels > 0)).any():
            return is_changed
        pools = np.unique(labels[is_changed])
        indexes: Integers = pools.searchsorted(labels).clip(max=len(pools) - 1)
        indexes = np.where(pools[indexes] == labels, indexes, len(pools))  # the last is unchanged
        if labels.ndim > 1:
            indexes += (len(pools) + 1) * np.arange(len(labels))[:, None]
        is_busy = _find_busy_detectors(mean_counts, self._config)
        counts, busy_counts = (
            np.bincount(indexes.ravel(), x.ravel()) for x in (is_changed, is_changed & is_busy)
        )
        is_exposed: Booleans = (counts > 0) & ~_is_hidden(counts, busy_counts, self._min_sizes)
        return is_exposed[indexes]

    def _merge_groups(self, counts: list[int]) -> Integers:
        """`counts` has each group's busy working members. Return its pool's index, or -1."""
        group_size = self._config.group_size
        pools = [index if count >= group_size else -1 for index, count in enumerate(counts)]
        merged: set[int] = set()
        incomplete = [index for index, count in enumerate(counts) if 0 < count < group_size]
        if len(incomplete) < MIN_INCOMPLETE_SHARE * len(counts):
            return np.array(pools)
        for index in incomplete:
            if index in merged:
                continue
            nearby = [other for other in self._find_nearby_groups(index) if counts[other]]
            members, total = [index], counts[index]
            for other in nearby:
                if other not in merged:
                    members.append(other)
                    if (total := total + counts[other]) > MERGED_SIZE_FACTOR * group_size:
                        for member in members:
                            pools[member] = index
                        merged.update(members)
                        break
            else:
                if (other := next(filter(merged.__contains__, nearby), -1)) >= 0:
                    pools[index] = pools[other]
                    merged.add(index)
        return np.array(pools)

    def _divide_low_groups(self, counts: Integers) -> Integers:
        """`counts` has each low-count group's working members. Return its pool's index, or -1.

        A pool takes the nearest groups, and the last one takes all that are too few for another.
        """
        # With a spare group, a pool is still sent if a few of its members are constant.
        min_size = int(self._min_sizes.sum())
        pools, remaining_count = np.full(len(counts), -1), int(counts.sum())
        while remaining_count:
            free = np.flatnonzero((counts > 0) & (pools < 0)).tolist()
            members = free
            if remaining_count >= 2 * min_size:
                nearest = (x for x in self._find_nearby_groups(free[0]) if x in free)
                ranked = list(dict.fromkeys([free[0], *nearest, *free]))
                totals = counts[ranked].cumsum()
                if remaining_count - totals[index := totals.searchsorted(min_size)] >= min_size:
                    members = ranked[: index + 1]
            pools[members] = free[0]
            remaining_count -= int(counts[members].sum())
        return pools

    def _count_members(self, mask: Booleans) -> Integers:
        return np.add.reduceat(mask, self._starts, dtype=np.int64)


def select_gradient_sources(inputs: Inputs, mean_counts: Floats, config: ModelConfig) -> Floats:
    """Return [B, D]: 1 where an error may enter the returned gradients."""
    is_busy = _find_busy_detectors(mean_counts, config)
    sources: Floats = (inputs.has_label.all(axis=1) & is_busy).astype(np.float32)
    sources *= sources.sum(axis=1, keepdims=True) >= config.gradient_group_size
    return sources


def _compute_pooling(
    is_member: Booleans,
    sizes: Floats,
    expectations: Floats,
    has_profile: Booleans,
    has_reading: Booleans,
    is_busy: Booleans,
    min_sizes: Floats,
) -> Pooling:
    """is_member [B, D, G] and sizes [B, 1, G] describe the pool of each slot."""
    membership = is_member.astype(np.float32)
    masks = np.concatenate([has_profile, has_reading, has_reading.any(axis=1, keepdims=True)], 1)
    counts = masks.astype(np.float32) @ membership  # [B, mask, G]
    busy_counts = (masks[:, :2] & is_busy).astype(np.float32) @ membership
    is_complete = (counts >= sizes) & (counts <= sizes)
    is_hidden = _is_hidden(counts[:, :2], busy_counts, min_sizes)
    is_uniform = is_complete[:, 2:4] | (counts[:, 2:4] < 1)
    is_live = is_uniform[:, :1] & is_uniform[:, 1:] & is_complete[:, 4:] & is_hidden[:, 1:]
    factors = (is_complete[:, :1] & is_hidden[:, :1]) / np.maximum(sizes, 1)
    return Pooling(membership * (factors * is_live), expectations @ membership * factors)


_compiled_pooling = compile_function(_compute_pooling)


def _is_hidden(counts: Floats, busy_counts: Floats, min_sizes: Floats) -> Booleans:
    """Return whether a mean hides each member. min_sizes is of the busy members, and of all."""
    return (busy_counts >= min_sizes[:1]) | (counts >= min_sizes[1:])


def _find_busy_detectors(mean_counts: Floats, config: ModelConfig) -> Booleans:
    return np.fmax(mean_counts, 0) >= config.low_count
