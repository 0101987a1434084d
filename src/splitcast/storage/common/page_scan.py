"""Finds the values with a valid checksum in an LMDB data file that LMDB cannot be trusted with."""

import mmap
import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import xxhash

from splitcast.storage.common import structure
from splitcast.storage.common.checksums import CHECKSUM_SIZE, compute_checksum

_HEADER = struct.Struct("=QHHHH")  # structure.HEADER
_OVERFLOW_HEADER = struct.Struct("=QHHI")
_NODE = struct.Struct("=IHH")
_PAGE_NUMBER_SIZE = 8
MAX_VALUE_SIZE = 1 << 30


class ScannedValue(NamedTuple):
    key: bytes  # empty for a large value whose leaf is lost
    offset: int  # of the payload in the file
    payload: bytes | None  # None if it is corrupt
    is_live: bool  # false if its page is known to be free in the selected commit
    checksum: bytes = b""  # as stored, if it has a leaf


class PageScanner:
    """Reads each page of a data file, whether or not the tree still refers to it."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._page_size, metas = self._read_meta_pages()
        self._page_count = -(-os.fstat(descriptor).st_size // self._page_size)
        self.commit_id = 0
        self.has_intact_tree = False  # and so every key was found
        self.live_numbers: set[int] | None = None
        if metas:
            self.commit_id, meta = max(
                ((structure.read_content_id(descriptor, each), each) for each in metas),
                key=lambda item: item[0],
            )
            with suppress(structure.StructureError):
                free_numbers = structure.list_unused_pages(descriptor, meta, self.commit_id)
                page_count = min(int(meta["last_page"]) + 1, self._page_count)
                self.live_numbers = set(range(page_count)) - free_numbers
            with suppress(structure.StructureError):
                self.live_numbers = structure.list_tree_pages(descriptor, meta)
                self.has_intact_tree = len(metas) == structure.META_PAGE_COUNT

    def scan_values(self) -> Iterator[ScannedValue]:
        """Yield the values of all leaves, and then the large ones that no live leaf refers to."""
        overflow_counts, live_offsets = {}, set()
        for number in range(structure.META_PAGE_COUNT, self._page_count):
            page = self._read_pages(number, 1)
            own_number, _, kind, page_count = _OVERFLOW_HEADER.unpack_from(page)
            if kind == structure.OVERFLOW_PAGE and own_number == number:
                overflow_counts[number] = page_count
            elif kind == structure.LEAF_PAGE or (
                own_number == number and kind != structure.BRANCH_PAGE
            ):
                for value in self._read_leaf(number, page):
                    if value.is_live and value.payload:
                        live_offsets.add(value.offset)
                    yield value
        for number, page_count in overflow_counts.items():
            offset = number * self._page_size + _HEADER.size + CHECKSUM_SIZE
            if offset not in live_offsets and 0 < page_count * self._page_size <= MAX_VALUE_SIZE:
                content = self._read_pages(number, page_count)[_HEADER.size :]
                if payload := _remove_padding(content, self._page_size):
                    yield ScannedValue(b"", offset, payload, self._is_live(number))

    def _read_leaf(self, number: int, page: bytes) -> Iterator[ScannedValue]:
        """A node is found by its pointer, or as the successor of another."""
        *_, lower, upper = _HEADER.unpack_from(page)
        pointers = page[_HEADER.size : lower - lower % 2]
        offsets, seen = [upper, *memoryview(pointers).cast("H")], set()
        while offsets:
            offset = offsets.pop()
            if offset in seen or not _HEADER.size <= offset <= self._page_size - _NODE.size:
                continue
            seen.add(offset)
            size, flags, key_size = _NODE.unpack_from(page, offset)
            start = offset + _NODE.size + key_size
            end = start + (_PAGE_NUMBER_SIZE if flags & structure.OVERFLOW_NODE else size)
            if not 0 < key_size <= structure.MAX_KEY_SIZE or end > self._page_size:
                continue
            offsets.append(end + end % 2)
            position, value = number * self._page_size + start, page[start:end]
            if flags & structure.OVERFLOW_NODE:
                first_page = min(struct.unpack("=Q", value)[0], self._page_count)
                position = first_page * self._page_size + _HEADER.size
                value = os.pread(
                    self._descriptor, min(size, self._page_count * self._page_size), position
                )
            checksum, payload = value[:CHECKSUM_SIZE], value[CHECKSUM_SIZE:]
            is_valid = not size or compute_checksum(payload) == checksum
            key, is_live = page[start - key_size : start], self._is_live(number)
            yield ScannedValue(
                key, position + CHECKSUM_SIZE, payload if is_valid else None, is_live, checksum
            )

    def _read_meta_pages(self) -> tuple[int, list[np.void]]:
        size = structure.META.itemsize
        content = os.pread(self._descriptor, max(structure.PAGE_SIZES) + size, 0)
        for page_size in (mmap.PAGESIZE, *structure.PAGE_SIZES):
            pages = (
                content[offset : offset + size].ljust(size, b"\0") for offset in (0, page_size)
            )
            metas = [
                meta
                for meta in np.frombuffer(b"".join(pages), structure.META)
                if (meta["magic"], meta["free"]["page_size"]) == (structure.MAGIC, page_size)
            ]
            if metas:
                return page_size, metas
        return min(mmap.PAGESIZE, max(structure.PAGE_SIZES)), []

    def _read_pages(self, number: int, count: int) -> bytes:
        size = min(count, self._page_count - number) * self._page_size
        return os.pread(self._descriptor, size, number * self._page_size).ljust(size, b"\0")

    def _is_live(self, number: int) -> bool:
        return self.live_numbers is None or number in self.live_numbers


def _remove_padding(content: bytes, page_size: int) -> bytes | None:
    """Only its leaf has a large value's size, so each end within its last page is tried."""
    checksum, first_end = content[:CHECKSUM_SIZE], max(len(content) - page_size, CHECKSUM_SIZE)
    digest = xxhash.xxh3_64(content[CHECKSUM_SIZE:first_end])
    for end in range(first_end, len(content) + 1):
        if digest.digest() == checksum:
            return content[CHECKSUM_SIZE:end]
        digest.update(content[end : end + 1])
    return None
