"""The weights that a site trains, and their description in a checkpoint."""

from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from splitcast.errors import StorageError
from splitcast.model.network import HEAD_COUNT
from splitcast.model.parameters import ParameterLayout, Tensors
from splitcast.model.split_network import SplitNetwork
from splitcast.schema.arrays import Floats

STATE_VERSION = 5
ATTENTION_RANK = 8
KEY_SCALE = 0.5


class Description(msgspec.Struct, frozen=True):
    """What a saved vector holds. The last axis of a term lists one block of detectors, or slots."""

    version: int
    pretrained_digest: int
    shapes: dict[str, tuple[int, ...]]
    detector_ids: list[str]
    slot_ids: list[str]


class Spans(NamedTuple):
    encoder: slice
    member: slice
    terms: slice


class TrainableWeights:
    """The encoder, the online member, and that member's terms for single detectors and slots.

    The terms start without effect: biases and queries are zero, and a key is a hash of its id.
    """

    def __init__(self, split_network: SplitNetwork) -> None:
        site, pretrained = split_network.layout, split_network.pretrained
        encoder, member = (
            {name: item for name, item in pretrained.items() if name.startswith(prefix)}
            for prefix in ("encoder.", "online.")
        )
        blocks, size, width = site.block_count, site.block_size, len(member["online.input"])
        column_ids = [*site.detector_ids, *[""] * (blocks * size - len(site.detector_ids))]
        terms: Tensors = {
            "online.detector_bias": np.zeros((blocks, width, 1, size)),
            "online.own_queries": np.zeros((blocks, HEAD_COUNT, ATTENTION_RANK, size)),
            "online.slot_queries": np.zeros((blocks, HEAD_COUNT, ATTENTION_RANK, size)),
            "online.own_keys": _hash_keys(column_ids, blocks),
            "online.slot_keys": _hash_keys(site.slot_ids, 1),
        }
        tensors = encoder | member | terms
        shapes = {name: item.shape for name, item in tensors.items()}
        self.layout = ParameterLayout(shapes)
        self.initial: Floats = np.concatenate([x.ravel() for x in tensors.values()], dtype="f4")
        self.spans = Spans(*map(self.layout.get_span, (encoder, member, terms)))
        self._term_names = set(terms)
        digest = xxhash.xxh3_64_intdigest(b"".join(x.tobytes() for x in pretrained.values()))
        self.description = Description(
            STATE_VERSION, digest, shapes, list(site.detector_ids), site.slot_ids
        )

    def convert_vector(self, saved: Description, vector: Floats) -> Floats:
        """Return `vector` in this layout. Detectors and slots that it lacks get initial terms."""
        saved_layout = ParameterLayout(saved.shapes)
        if saved_layout.size != len(vector):
            raise StorageError(
                f"saved model has {len(vector)} weights; expected {saved_layout.size}"
            )
        sources, converted = saved_layout.create_views(vector), self.initial.copy()
        for name, tensor in self.layout.create_views(converted).items():
            source, is_term = sources.get(name, np.empty(0)), name in self._term_names
            fixed_axes = slice(1, -1) if is_term else slice(None)
            if source.shape[fixed_axes] != tensor.shape[fixed_axes]:
                raise StorageError(
                    f"saved tensor {name} has shape {source.shape}; expected {tensor.shape}"
                )
            if not is_term:
                tensor[:] = source
                continue
            field = "slot_ids" if name == "online.slot_keys" else "detector_ids"
            known = {key: index for index, key in enumerate(getattr(saved, field)) if key}
            for index, key in enumerate(getattr(self.description, field)):
                if key in known:
                    block, column = divmod(index, tensor.shape[-1])
                    source_block, source_column = divmod(known[key], source.shape[-1])
                    tensor[block, ..., column] = source[source_block, ..., source_column]
        return converted


def _hash_keys(ids: list[str], block_count: int) -> Floats:
    """Return [block_count, 1, ATTENTION_RANK, ids per block]."""
    digests = b"".join(xxhash.xxh3_64_digest(name.encode()) for name in ids)
    keys = np.frombuffer(digests, np.int8).reshape(block_count, 1, -1, ATTENTION_RANK)
    return keys.mT * (KEY_SCALE / 74)  # the standard deviation of a uniform int8
