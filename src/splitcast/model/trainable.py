"""The weights that a site trains: those that all blocks share, and each block's own terms."""

import numpy as np
import xxhash

from splitcast.model.network import HEAD_COUNT
from splitcast.model.parameters import ParameterLayout, Tensors
from splitcast.model.site_layout import BlockLayout
from splitcast.schema.arrays import Floats

ATTENTION_RANK = 8
KEY_SCALE = 0.5


class SharedWeights:
    """The encoder and the online member, in one vector."""

    def __init__(self, pretrained: Tensors) -> None:
        encoder, member = (
            {name: item for name, item in pretrained.items() if name.startswith(prefix)}
            for prefix in ("encoder.", "online.")
        )
        self.layout = ParameterLayout({name: x.shape for name, x in (encoder | member).items()})
        self.initial = join_tensors(encoder | member)
        self.spans = self.layout.get_span(encoder), self.layout.get_span(member)
        self.width = len(member["online.input"])
        self.pretrained_digest = xxhash.xxh3_64_intdigest(
            b"".join(item.tobytes() for item in pretrained.values())
        )


def build_term_layout(width: int, detector_count: int, slot_count: int) -> ParameterLayout:
    """The last axis of a term lists the block's detectors, or for "slot_keys" its slots."""
    return ParameterLayout(
        {
            "detector_bias": (1, width, 1, detector_count),
            "own_queries": (1, HEAD_COUNT, ATTENTION_RANK, detector_count),
            "slot_queries": (1, HEAD_COUNT, ATTENTION_RANK, detector_count),
            "own_keys": (1, 1, ATTENTION_RANK, detector_count),
            "slot_keys": (1, 1, ATTENTION_RANK, slot_count),
        }
    )


def create_initial_terms(layout: ParameterLayout, block: BlockLayout) -> Floats:
    """The terms have no effect yet: biases and queries are zero, and a key is a hash of its id."""
    vector = np.zeros(layout.size, np.float32)
    terms = layout.create_views(vector)
    for name, ids in (("own_keys", block.detector_ids), ("slot_keys", block.list_slot_ids())):
        digests = b"".join(xxhash.xxh3_64_digest(key.encode()) for key in ids)
        keys = np.frombuffer(digests, np.int8).reshape(-1, ATTENTION_RANK)
        terms[name][:] = keys.T * (KEY_SCALE / 74)  # the standard deviation of a uniform int8
    return vector


def join_tensors(tensors: Tensors) -> Floats:
    return np.concatenate([item.ravel() for item in tensors.values()], dtype=np.float32)
