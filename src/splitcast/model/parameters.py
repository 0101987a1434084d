"""Named tensors: the pretrained weights, and views of one flat vector for the optimizer."""

import io
import math
import os
from collections.abc import Iterable, Mapping
from functools import cache
from pathlib import Path

import numpy as np

from splitcast.errors import InputError
from splitcast.model.network import LAYER_COUNTS, get_shapes
from splitcast.release import read_package_file
from splitcast.schema.arrays import Floats

Tensors = dict[str, Floats]

MEMBERS = ("frozen", "online")
SHIPPED_WEIGHTS = ("joint", "local")


class ParameterLayout:
    """Immutable. Two layouts are equal if they have the same `shapes` in the same order."""

    def __init__(self, shapes: Mapping[str, tuple[int, ...]]) -> None:
        self.shapes = shapes
        self.size = 0
        self._spans: dict[str, slice] = {}
        for name, shape in shapes.items():
            self._spans[name] = slice(self.size, self.size + math.prod(shape))
            self.size += math.prod(shape)

    def __eq__(self, other: object) -> bool:
        return type(other) is ParameterLayout and [*self.shapes.items()] == [*other.shapes.items()]

    def __hash__(self) -> int:
        return hash(tuple(self.shapes.items()))

    def create_views(self, vector: Floats) -> Tensors:
        return {name: vector[span].reshape(self.shapes[name]) for name, span in self._spans.items()}

    def get_span(self, names: Iterable[str]) -> slice:
        """Return the part of the vector that holds the consecutive tensors `names`."""
        spans = [self._spans[name] for name in names]
        return slice(spans[0].start, spans[-1].stop)


def select_member(weights: Mapping[str, Floats], member: str) -> Tensors:
    prefix = f"{member}."
    return {name[len(prefix) :]: item for name, item in weights.items() if name.startswith(prefix)}


def resolve_weights_source(source: str, directory: Path) -> str:
    """A relative path names a file in the site's `directory`, or else in the working directory."""
    is_in_directory = source not in SHIPPED_WEIGHTS and os.path.isfile(directory / source)
    return str(directory.absolute() / source) if is_in_directory else source


@cache
def load_pretrained_weights(source: str) -> Tensors:
    """`source` is one of SHIPPED_WEIGHTS, or a path. The caller must not change the result."""
    is_shipped = source in SHIPPED_WEIGHTS
    path = Path(__file__).with_name("weights") / f"{source}.npz" if is_shipped else Path(source)
    try:
        arrays = np.load(io.BytesIO(read_package_file(path)) if is_shipped else path)
        weights: Tensors = {name: x.astype(np.float32) for name, x in arrays.items()}
        expected = get_shapes({part: len(weights[f"{part}.input"]) for part in LAYER_COUNTS})
    except Exception as error:  # NumPy, zipfile and each decompressor have their own types
        raise InputError(
            f"model: weights {source!r} must be one of {SHIPPED_WEIGHTS} or a file written by"
            f" `python -m pretraining`: {error}"
        ) from error
    for name, shape in expected.items():
        if name not in weights or weights[name].shape != shape:
            raise InputError(f"model: weights {source!r} lack a tensor {name} of shape {shape}")
        if not np.isfinite(weights[name]).all():
            raise InputError(f"model: weights {source!r} have non-finite values in {name}")
    return weights
