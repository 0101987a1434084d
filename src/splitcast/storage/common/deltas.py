"""Lossless differences between successive versions of byte strings.

An array that the model has updated is coded as that update (schema/array_updates.py). A record of
which few fields change is coded as a patch: compressed, with its previous version as dictionary.
"""

from collections.abc import Sequence
from enum import IntEnum

import zstandard

from splitcast.schema.array_updates import apply_update, find_update
from splitcast.storage.common.legacy_deltas import DeltaDecoder

MIN_PATCHED_SIZE = 1536  # bytes; a smaller record fits one page together with a step's updates


class Change(IntEnum):
    NONE = 0
    WHOLE = 1
    LEGACY_DELTA = 2  # only read
    UPDATE = 3
    PATCH = 4


def encode_patch(previous: bytes, data: bytes) -> bytes:
    return zstandard.ZstdCompressor(1, _create_dictionary(previous)).compress(data)


def decode_patch(previous: bytes, patch: bytes) -> bytes:
    return zstandard.ZstdDecompressor(_create_dictionary(previous)).decompress(patch)


def _create_dictionary(content: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(content, zstandard.DICT_TYPE_RAWCONTENT)


class PartsCoder:
    """Codes successive tuples of byte strings: one `Change` per part, and then their contents.

    The first part is a record. The decoder must see all of the encoder's results in order.
    """

    def __init__(self, previous: Sequence[bytes] = ()) -> None:
        """An encoder and its decoder need the same `previous` parts."""
        self._parts = dict(enumerate(previous))
        self._legacy_decoders: dict[int, DeltaDecoder] = {}

    def encode_parts(self, parts: Sequence[bytes], record_count: int = 0) -> tuple[bytes, ...]:
        """The last `record_count` parts are records too."""
        changes, contents = bytearray(), list[bytes]()
        for index, part in enumerate(parts):
            previous, self._parts[index] = self._parts.get(index), part
            is_record = index == 0 or index >= len(parts) - record_count
            if part is previous or part == previous:
                changes.append(Change.NONE)
            elif previous and (update := find_update(previous, part)):
                changes.append(Change.UPDATE)
                contents.append(update)
            elif previous and is_record and len(part) >= MIN_PATCHED_SIZE:
                changes.append(Change.PATCH)
                contents.append(encode_patch(previous, part))
            else:
                changes.append(Change.WHOLE)
                contents.append(bytes(part))
        return bytes(changes), *contents

    def decode_parts(self, encoded: Sequence[bytes]) -> tuple[bytes, ...]:
        changes, contents, parts = encoded[0], iter(encoded[1:]), self._parts
        for index, change in enumerate(changes):
            if change == Change.NONE:
                continue
            if change == Change.UPDATE:
                parts[index] = apply_update(parts[index], next(contents))
            elif change == Change.PATCH:
                parts[index] = decode_patch(parts[index], next(contents))
            elif change == Change.WHOLE:
                parts[index] = next(contents)
                self._legacy_decoders.pop(index, None)
            else:
                decoder = self._legacy_decoders.setdefault(index, DeltaDecoder(parts[index]))
                delta = next(contents), next(contents), next(contents), next(contents)
                parts[index] = decoder.decode_delta(delta)
        return tuple(parts[index] for index in range(len(changes)))
