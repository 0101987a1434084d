"""The pools of an invented region. Without a ledger, each row has those of its own readings."""

from collections.abc import Sequence
from functools import cache
from itertools import chain
from types import SimpleNamespace

import numpy as np

from splitcast.model.config import ModelConfig
from splitcast.model.disclosure import DisclosureRules, Pooling
from splitcast.model.features import Inputs
from splitcast.model.pool_ledger import hash_name
from splitcast.model.road_graph import build_adjacency, rank_groups
from splitcast.region.manifest import Link
from splitcast.schema.arrays import Floats


class RegionPooling:
    def __init__(
        self, names: list[str], groups: list[list[int]], site_size: int, links: Sequence[Link]
    ) -> None:
        """`groups` has indexes into `names`, which are in the order of their sites."""
        adjacency = build_adjacency(links, downstream=True, upstream=True)
        named_groups = [[names[index] for index in group] for group in groups]
        sites = [group[0] // site_size for group in groups]

        def find_nearby_groups(index: int) -> list[int]:
            return [
                x for x in rank_groups(adjacency, named_groups, index) if sites[x] == sites[index]
            ]

        self._columns = np.array([*chain(*groups)])
        self._rules = DisclosureRules(
            list(map(len, groups)),
            ModelConfig(low_count=0),  # the pool of the low-count groups would span sites
            cache(find_nearby_groups),
            list(map(hash_name, chain(*named_groups))),
        )

    def compute_pooling(self, inputs: Inputs, mean_counts: Floats) -> Pooling:
        columns, means = self._columns, mean_counts[self._columns]
        ordered = SimpleNamespace(
            expectations=inputs.expectations[..., columns],
            has_profile=inputs.has_profile[..., columns],
            has_reading=inputs.has_reading[..., columns],
        )
        rows = zip(ordered.has_reading, ordered.has_profile, strict=True)
        labels = np.array([self._rules.form_pools(*row, means) for row in rows])
        weights, expectations = self._rules.compute_pooling(ordered, means, labels)
        return Pooling(weights[:, columns.argsort()], expectations)
