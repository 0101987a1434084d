"""Tells the kernel which large values of an LMDB data file to read ahead, or to forget.

It is only advice, so a page that another process rewrites meanwhile does no harm.
"""

import os
import struct
from contextlib import suppress

from splitcast.storage.common.structure import (
    HEADER,
    OVERFLOW_NODE,
    PREFETCH_SIZE,
    StructureError,
    list_tree_pages,
    list_unused_pages,
    read_meta_page,
)

MAX_FOLIO_SIZE = 2 << 20
_NODE = struct.Struct("=IHH")  # see structure.NODE
_LOWER_OFFSET = 12  # of that field in HEADER


def find_large_value(descriptor: int, map_size: int, key: bytes) -> range:
    """Return the file offsets of the committed value of `key`, if it has pages of its own."""
    with suppress(StructureError, struct.error, OSError, IndexError):
        meta = read_meta_page(descriptor, map_size)
        page_size, number = int(meta["free"]["page_size"]), int(meta["main"]["root"])
        for _ in range(int(meta["main"]["depth"]) - 1):
            nodes = _read_nodes(os.pread(descriptor, page_size, number * page_size))
            # The first key of a branch is implicit.
            number = nodes[sum(node[0] <= key for node in nodes[1:])][1]
        for node_key, size, flags, data in _read_nodes(
            os.pread(descriptor, page_size, number * page_size)
        ):
            if (node_key, flags) == (key, OVERFLOW_NODE):
                start = struct.unpack("=q", data)[0] * page_size
                return range(start, start + HEADER.itemsize + size)
    return range(0)


def prefetch_offsets(descriptor: int, offsets: range) -> None:
    """LMDB would read one page at a time."""
    for offset in offsets[::PREFETCH_SIZE]:
        os.posix_fadvise(descriptor, offset, PREFETCH_SIZE, os.POSIX_FADV_WILLNEED)


def evict_offsets(descriptor: int, offsets: range) -> None:
    """Drop the unmapped folios that overlap `offsets`.

    A large write is cached in large folios. When LMDB reuses one of their pages, the whole folio
    becomes dirty.
    """
    start = offsets.start // MAX_FOLIO_SIZE * MAX_FOLIO_SIZE
    stop = -(-offsets.stop // MAX_FOLIO_SIZE) * MAX_FOLIO_SIZE
    os.posix_fadvise(descriptor, start, stop - start, os.POSIX_FADV_DONTNEED)


def list_rewritten_offsets(descriptor: int, map_size: int) -> list[range]:
    """Return the folios with the pages that commits will rewrite: meta, tree and free pages."""
    with suppress(StructureError, OSError):
        meta = read_meta_page(descriptor, map_size)
        numbers = list_unused_pages(descriptor, meta, int(meta["commit_id"]))
        numbers |= list_tree_pages(descriptor, meta) | {int(meta["last_page"])}
        folio_page_count = MAX_FOLIO_SIZE // int(meta["free"]["page_size"])
        indexes = {number // folio_page_count for number in numbers}
        return [range(x * MAX_FOLIO_SIZE, (x + 1) * MAX_FOLIO_SIZE) for x in indexes]
    return []


def _read_nodes(page: bytes) -> list[tuple[bytes, int, int, bytes]]:
    """Return each node's key, value, flags and first 8 bytes of data."""
    count = (struct.unpack_from("=H", page, _LOWER_OFFSET)[0] - HEADER.itemsize) // 2
    nodes = []
    for offset in struct.unpack_from(f"={count}H", page, HEADER.itemsize):
        value, flags, key_size = _NODE.unpack_from(page, offset)
        end = offset + _NODE.size + key_size
        nodes.append((page[end - key_size : end], value, flags, page[end : end + 8]))
    return nodes
