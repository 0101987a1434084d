"""A quantity's state in a checkpoint, and its conversion to other blocks, detectors and slots.

The arrays of a block have the prefix `get_block_prefix`. The others belong to the whole site.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np

from splitcast.errors import StorageError
from splitcast.model.block_network import BlockNetwork
from splitcast.model.parameters import ParameterLayout
from splitcast.model.trainable import SharedWeights, build_term_layout, join_tensors
from splitcast.region.blocks import compute_block_id
from splitcast.schema.arrays import Floats, Integers

STATE_VERSION = 8  # 7 lacks only the held pools, and 6 also the digests of the sent readings
REPLACED_STATE_VERSIONS = (3, 4)  # of networks that share no tensor with this one


class BlockDescription(msgspec.Struct, frozen=True):
    detector_ids: list[str]
    slot_ids: list[str]


class Description(msgspec.Struct, frozen=True):
    """What the saved vectors hold."""

    version: int
    pretrained_digest: int
    shapes: dict[str, tuple[int, ...]]  # of the shared weights
    blocks: list[BlockDescription]


class BlockState(NamedTuple):
    weights: Floats
    serving_weights: Floats
    correlation_sums: Floats  # float16
    blend: Floats


class _Version5Description(msgspec.Struct, frozen=True):
    """One vector had all weights. Blocks had equal sizes, and each attended to all slots."""

    pretrained_digest: int
    shapes: dict[str, tuple[int, ...]]
    detector_ids: list[str]
    slot_ids: list[str]


def get_block_prefix(block_id: int) -> str:
    return f"block.{block_id:08x}."


def describe_block(block: BlockNetwork) -> BlockDescription:
    return BlockDescription(list(block.layout.detector_ids), block.layout.list_slot_ids())


class SavedQuantity:
    """Reads the arrays of `QuantityModel.get_state`, of this release or an earlier one."""

    def __init__(self, state: Mapping[str, Floats]) -> None:
        version = state["counters"][0]
        if version not in (5, 6, 7, STATE_VERSION):
            raise StorageError(f"saved model has version {version:.0f}; expected {STATE_VERSION}")
        self.state = _upgrade_version_5(state) if version == 5 else state
        self.description = msgspec.json.decode(self.state["description"].data, type=Description)

    def check_shapes(self, shared: SharedWeights) -> None:
        for name, shape in shared.layout.shapes.items():
            if (saved_shape := self.description.shapes.get(name)) != shape:
                raise StorageError(f"saved tensor {name} has shape {saved_shape}; expected {shape}")
        if (size := len(self.state["weights"])) != shared.layout.size:
            raise StorageError(f"saved model has {size} weights; expected {shared.layout.size}")

    def get_block_state(self, block: BlockNetwork, initial: BlockState, width: int) -> BlockState:
        """Each detector keeps its terms. The rest is from the block that had the most of them.

        Detectors and slots that the checkpoint lacks have the values of `initial`.
        """
        described = describe_block(block)
        counts = Counter(
            self._block_indexes[x] for x in described.detector_ids if x in self._block_indexes
        )
        sources = [self.description.blocks[index] for index, _ in counts.most_common()]
        if not sources:
            return initial
        main = self._read_block(sources[0])
        if sources[0] == described:
            return main
        vectors = [initial.weights.copy(), initial.serving_weights.copy()]
        layout = _build_layout(described, width)
        for source in reversed(sources):  # so that the slot keys of the main one stay
            detectors = _match_ids(described.detector_ids, source.detector_ids)
            slots = _match_ids(described.slot_ids, source.slot_ids)
            for vector, saved in zip(vectors, self._read_block(source), strict=False):
                saved_terms = _build_layout(source, width).create_views(saved)
                for name, tensor in layout.create_views(vector).items():
                    columns, saved_columns = slots if name == "slot_keys" else detectors
                    tensor[..., columns] = saved_terms[name][..., saved_columns]
        # The sums have the detectors, the slots and a border as rows, and no slots as columns.
        sizes = np.array([[len(described.detector_ids)], [len(sources[0].detector_ids)]])
        border = np.full((2, 1), -1)
        rows, columns = (
            np.hstack([detectors, slots + sizes, border]),
            np.hstack([detectors, border]),
        )
        sums = initial.correlation_sums.copy()
        sums[:, :, rows[0, :, None], columns[0]] = main.correlation_sums[
            :, :, rows[1, :, None], columns[1]
        ]
        return BlockState(vectors[0], vectors[1], sums, main.blend)

    @cached_property
    def _block_indexes(self) -> dict[str, int]:
        blocks = self.description.blocks
        return {name: index for index, block in enumerate(blocks) for name in block.detector_ids}

    def _read_block(self, block: BlockDescription) -> BlockState:
        prefix = get_block_prefix(compute_block_id(block.detector_ids))
        return BlockState(*(self.state[prefix + name] for name in BlockState._fields))


def _build_layout(block: BlockDescription, width: int) -> ParameterLayout:
    return build_term_layout(width, len(block.detector_ids), len(block.slot_ids))


def _match_ids(ids: Sequence[str], saved_ids: Sequence[str]) -> Integers:
    """Return [2, match]: the indexes of the common ids in each. An empty id matches nothing."""
    saved_indexes = {key: index for index, key in enumerate(saved_ids) if key}
    pairs = [(index, saved_indexes[key]) for index, key in enumerate(ids) if key in saved_indexes]
    return np.array(pairs, np.int64).reshape(-1, 2).T


def _upgrade_version_5(state: Mapping[str, Floats]) -> dict[str, Floats]:
    saved = msgspec.json.decode(state["description"].data, type=_Version5Description)
    layout, upgraded = ParameterLayout(saved.shapes), dict(state)
    if (size := len(state["weights"])) != layout.size:
        raise StorageError(f"saved model has {size} weights; expected {layout.size}")
    block_count, _, _, block_size = saved.shapes["online.detector_bias"]
    term_names = [f"online.{name}" for name in build_term_layout(0, 0, 0).shapes]
    shapes = {name: shape for name, shape in saved.shapes.items() if name not in term_names}
    vectors = {name: layout.create_views(state[name]) for name in ("weights", "serving_weights")}
    blocks = []
    for index in range(block_count):
        detector_ids = saved.detector_ids[index * block_size : (index + 1) * block_size]
        blocks.append(BlockDescription(detector_ids, saved.slot_ids))
        prefix, count = get_block_prefix(compute_block_id(detector_ids)), len(detector_ids)
        for name, tensors in vectors.items():
            terms = {key: tensors[key][index, ..., :count] for key in term_names[:-1]}
            upgraded[prefix + name] = join_tensors(terms | {"": tensors["online.slot_keys"]})
        sums = state["correlation_sums"][index, None]
        for axis in (2, 3):  # the last block was padded
            sums = np.delete(sums, slice(count, block_size), axis)
        upgraded[prefix + "correlation_sums"] = sums.astype(np.float16)
        upgraded[prefix + "blend"] = state["blend"]
    for name, tensors in vectors.items():
        upgraded[name] = join_tensors({key: tensors[key] for key in shapes})
    description = Description(STATE_VERSION, saved.pretrained_digest, shapes, blocks)
    return upgraded | {"description": np.frombuffer(msgspec.json.encode(description), np.uint8)}
