"""Named views of one flat parameter vector, so that the optimizer needs few NumPy calls."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from splitcast.history.arrays import Floats

Tensors = dict[str, Floats]


class ParameterSpec(NamedTuple):
    axes: tuple[int | str, ...]  # a size, or the name of an axis with one entry per id
    initial_deviation: float = 0.0


class ParameterLayout:
    def __init__(
        self, specs: Mapping[str, ParameterSpec], axis_ids: Mapping[str, Sequence[str]]
    ) -> None:
        self.specs = specs
        self.axis_ids = axis_ids
        self.size = 0
        self._regions: dict[str, tuple[slice, list[int]]] = {}
        for name, spec in specs.items():
            shape = [len(axis_ids[axis]) if isinstance(axis, str) else axis for axis in spec.axes]
            self._regions[name] = slice(self.size, self.size + math.prod(shape)), shape
            self.size += math.prod(shape)

    def create_views(self, vector: Floats) -> Tensors:
        return {name: vector[span].reshape(shape) for name, (span, shape) in self._regions.items()}

    def get_span(self, names: Iterable[str]) -> slice:
        """Return the part of the vector that holds the consecutive parameters names."""
        spans = [self._regions[name][0] for name in names]
        return slice(spans[0].start, spans[-1].stop)

    def create_initial_vector(self, generator: np.random.Generator) -> Floats:
        vector = generator.standard_normal(self.size, np.float32)
        for name, view in self.create_views(vector).items():
            view *= self.specs[name].initial_deviation
        return vector

    def copy_matching(self, source_layout: "ParameterLayout", source: Floats, out: Floats) -> None:
        """Copy source into out, except for the entries whose id only one layout has."""
        source_views = source_layout.create_views(source)
        for name, view in self.create_views(out).items():
            indices, source_indices = [], []
            for axis in self.specs[name].axes:
                if isinstance(axis, str):
                    known = {key: index for index, key in enumerate(source_layout.axis_ids[axis])}
                    ids = self.axis_ids[axis]
                    indices.append([index for index, key in enumerate(ids) if key in known])
                    source_indices.append([known[key] for key in ids if key in known])
                else:
                    indices.append(list(range(axis)))
                    source_indices.append(list(range(axis)))
            view[np.ix_(*indices)] = source_views[name][np.ix_(*source_indices)]
