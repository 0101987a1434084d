"""Checks the pages of an LMDB 0.9 data file, which have no checksums, before LMDB trusts them.

LMDB can crash on a damaged page, miss keys behind it, or overwrite pages that are in use. Unlike
`lmdb.verify`, this check is fast enough for every start: see journal/store-integrity.md.
"""

import mmap
import os
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

MAGIC, DATA_VERSION = 0xBEEFC0DE, 1
PAGE_SIZES = (4096, 8192, 16384, 32768)
META_PAGE_COUNT = 2
MAX_KEY_SIZE = 511
BRANCH_PAGE, LEAF_PAGE, OVERFLOW_PAGE, META_PAGE = 1, 2, 4, 8
OVERFLOW_NODE = 1
INTEGER_KEYS = 8
MAX_PREFETCH_BYTES = 64 << 20
PREFETCH_SIZE = 128 << 10  # Linux may cut a longer request to the readahead size of the device

# Nodes fill the page from `upper` to its end; their offsets follow the header up to `lower`.
HEADER = np.dtype(
    [("number", "u8"), ("pad", "u2"), ("kind", "u2"), ("lower", "u2"), ("upper", "u2")]
)
OVERFLOW_HEADER = np.dtype([("number", "u8"), ("pad", "u2"), ("kind", "u2"), ("page_count", "u4")])
# `value` is the size of the data in a leaf, and the child's page number in a branch.
NODE = np.dtype([("value", "u4"), ("flags", "u2"), ("key_size", "u2")])
TREE = np.dtype(
    {
        "names": ["page_size", "flags", "depth", "page_counts", "entry_count", "root"],
        "formats": ["u4", "u2", "u2", "3i8", "i8", "i8"],
    }
)
META = np.dtype(
    {
        "names": ["header", "magic", "version", "map", "free", "main", "last_page", "commit_id"],
        "formats": [HEADER, "u4", "u4", "2u8", TREE, TREE, "u8", "u8"],
    }
)

Array = NDArray[Any]


class StructureError(Exception):
    """The data file violates an invariant of LMDB."""


class _Level(NamedTuple):
    """The nodes of all pages at one depth of a tree, in key order."""

    content: bytes
    nodes: Array
    keys: Array
    data_offsets: Array  # in `content`
    first_indexes: Array  # of each page's first node


def read_meta_page(descriptor: int, map_size: int) -> np.void:
    """Return the meta page of the newest commit. Commit n is written to page n % 2."""
    content = b""
    # A read is not atomic with respect to another process's commit.
    while content != (latest := os.pread(descriptor, max(PAGE_SIZES) + META.itemsize, 0)):
        content = latest
    _require(len(content) >= META.itemsize, "is truncated" if content else "is empty")
    page_size = int(np.frombuffer(content, META, 1)["free"]["page_size"][0])
    _require(page_size in PAGE_SIZES, "has an invalid meta page")
    _require(len(content) >= page_size + META.itemsize, "is truncated")
    metas = _gather_items(content, META, np.array([0, page_size]))
    for meta in metas:
        fields = meta["header"]["kind"], meta["magic"], meta["version"], meta["free"]["page_size"]
        _require(fields == (META_PAGE, MAGIC, DATA_VERSION, page_size), "has an invalid meta page")
    even_id, odd_id = metas["commit_id"].tolist()
    is_new = even_id == odd_id == 0 and not metas["main"]["depth"].any()
    _require(
        is_new or (abs(even_id - odd_id) == 1 and odd_id % 2 == 1),
        f"has meta pages with the inconsistent commit ids {even_id} and {odd_id}",
    )
    newest: np.void = metas[int(odd_id > even_id)]
    _require(
        (newest["free"]["flags"], newest["main"]["flags"]) == (INTEGER_KEYS, 0)
        and newest["last_page"] < map_size // page_size,
        "has an invalid meta page",
    )
    return newest


def verify_pages(descriptor: int, meta: np.void, value_limit: int | None) -> None:
    """Check both trees of the commit `meta`, and that each page is used or free exactly once.

    Each large value costs one read, so only the headers of the last `value_limit` are checked.
    Those values are also loaded into the page cache, which LMDB would do one page at a time; with a
    `value_limit`, only their last MAX_PREFETCH_BYTES.
    """
    _verify_trees(_PageReader(descriptor, int(meta["free"]["page_size"])), meta, value_limit)


def verify_cached_pages(descriptor: int, meta: np.void) -> None:
    """Like `verify_pages`, without a system call for each page, which would release the GIL."""
    with mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ) as mapping:
        _verify_trees(
            _MappedReader(descriptor, int(meta["free"]["page_size"]), mapping), meta, None
        )


def _verify_trees(pages: "_PageReader", meta: np.void, value_limit: int | None) -> None:
    free_numbers = _read_free_list(pages, meta["free"], int(meta["commit_id"]))
    if leaves := pages.read_tree(meta["main"]):
        is_large = leaves.nodes["flags"] == OVERFLOW_NODE
        numbers = _gather_items(leaves.content, np.dtype("i8"), leaves.data_offsets[is_large])
        sizes = leaves.nodes["value"][is_large].astype(np.int64) + HEADER.itemsize
        counts = -(-sizes // pages.page_size)
        # A value that shrinks within one transaction keeps its pages, as only its header shows.
        is_exact = counts.sum() == meta["main"]["page_counts"][2]
        checked = slice(-value_limit if value_limit and is_exact else 0, None)
        sizes_to_end = counts[checked][::-1].cumsum()[::-1] * pages.page_size
        is_prefetched = (sizes_to_end <= MAX_PREFETCH_BYTES) | (value_limit is None)
        pages.prefetch_pages(numbers[checked], np.where(is_prefetched, counts[checked], 1))
        actual_counts = pages.read_overflow_counts(numbers[checked])
        _require(actual_counts >= counts[checked], "has an invalid overflow page")
        counts[checked] = actual_counts
        pages.mark_used(numbers, counts)
    numbers = np.sort(np.concatenate([*pages.used_numbers, *free_numbers]))
    _require(
        len(numbers) == int(meta["last_page"]) + 1 and numbers == np.arange(len(numbers)),
        "has pages that are lost or referenced twice",
    )


def read_content_id(descriptor: int, meta: np.void) -> int:
    """Return the commit id that the free list of `meta` shows, or else that of `meta` itself."""
    with suppress(StructureError):
        pages = _PageReader(descriptor, int(meta["free"]["page_size"]))
        if meta["free"]["flags"] == INTEGER_KEYS and (leaves := pages.read_tree(meta["free"])):
            return int(leaves.keys[-1])
    return int(meta["commit_id"])


def list_tree_pages(descriptor: int, meta: np.void) -> set[int]:
    """Return the branches and leaves of the main tree, after checking them."""
    pages = _PageReader(descriptor, int(meta["free"]["page_size"]))
    pages.read_tree(meta["main"])
    return set(np.concatenate(pages.used_numbers).tolist())


def list_unused_pages(descriptor: int, meta: np.void, commit_id: int) -> set[int]:
    """Return the pages that hold no record, according to the free list."""
    _require(meta["free"]["flags"] == INTEGER_KEYS, "has an invalid meta page")
    pages = _PageReader(descriptor, int(meta["free"]["page_size"]))
    free_numbers = _read_free_list(pages, meta["free"], commit_id)
    return set(np.concatenate([*pages.used_numbers, *free_numbers]).tolist())


def _read_free_list(pages: "_PageReader", tree: np.void, commit_id: int) -> list[Array]:
    leaves = pages.read_tree(tree)
    # Every commit but the first frees pages, and lists them under its own id.
    newest_id = int(leaves.keys[-1]) if leaves else min(commit_id, 1)
    _require(newest_id == commit_id, f"has the content of commit {newest_id}, not of {commit_id}")
    if not leaves:
        return []
    free_numbers = []
    for node, offset in zip(leaves.nodes.tolist(), leaves.data_offsets.tolist(), strict=True):
        size, flags, _ = node
        if flags == OVERFLOW_NODE:
            data = pages.read_large_value(np.frombuffer(leaves.content, "i8", 1, offset), size)
        else:
            data = leaves.content[offset : offset + size]
        record = np.frombuffer(data, "i8", size // 8)  # a count, then page numbers
        _require(len(record) and 0 <= record[0] < len(record), "has an invalid free list")
        free_numbers.append(record[1 : 1 + record[0]])
    _require(
        sum(map(len, pages.used_numbers[1:])) == tree["page_counts"].sum(), "has wrong counters"
    )
    return free_numbers


class _PageReader:
    """Reads and checks the pages of an LMDB data file in batches, and records which are in use."""

    def __init__(self, descriptor: int, page_size: int) -> None:
        self.page_size = page_size
        self.used_numbers: list[Array] = [np.arange(META_PAGE_COUNT)]
        self._descriptor = descriptor
        self._file_page_count = os.fstat(descriptor).st_size // page_size

    def mark_used(self, numbers: Array, counts: Array) -> None:
        """Record `counts` consecutive pages from each of `numbers`."""
        self._check_range(numbers, counts)
        self.used_numbers.append(_concatenate_ranges(numbers, counts))

    def prefetch_pages(self, numbers: Array, counts: Array) -> None:
        self._check_range(numbers, counts)
        offsets = np.sort(_concatenate_ranges(numbers, counts)) * self.page_size
        is_first = (np.diff(offsets, prepend=-1) != self.page_size) | (offsets % PREFETCH_SIZE == 0)
        sizes = np.diff(np.flatnonzero(is_first), append=len(offsets)) * self.page_size
        for offset, size in zip(offsets[is_first].tolist(), sizes.tolist(), strict=True):
            os.posix_fadvise(self._descriptor, offset, size, os.POSIX_FADV_WILLNEED)

    def read_overflow_counts(self, numbers: Array) -> Array:
        headers = np.frombuffer(self._read_pages(numbers, HEADER.itemsize), OVERFLOW_HEADER)
        is_valid = (headers["number"] == numbers) & (headers["kind"] == OVERFLOW_PAGE)
        _require(is_valid, "has an invalid overflow page")
        return headers["page_count"].astype(np.int64)

    def read_large_value(self, number: Array, size: int) -> bytes:
        count = self.read_overflow_counts(number)
        self.mark_used(number, count)
        _require(HEADER.itemsize + size <= count * self.page_size, "has an invalid overflow page")
        return self._read_pages(number, HEADER.itemsize + size)[HEADER.itemsize :]

    def read_tree(self, tree: np.void) -> _Level | None:
        """Return the leaves, after checking that a search finds each of their keys."""
        if tree["root"] == -1 and not tree["depth"]:
            return None
        has_integer_keys = bool(tree["flags"] == INTEGER_KEYS)
        numbers = np.array([tree["root"]])
        separators = np.zeros(1, "u8" if has_integer_keys else "S1")  # the lowest key per page
        branch_count = 0
        for _ in range(int(tree["depth"]) - 1):
            level = self._read_level(numbers, BRANCH_PAGE, has_integer_keys)
            branch_count += len(numbers)
            keys = level.keys.astype(np.result_type(level.keys, separators))
            keys[level.first_indexes] = separators  # the first key of a branch is implicit
            numbers, separators = level.nodes["value"].astype(np.int64), keys
        level = self._read_level(numbers, LEAF_PAGE, has_integer_keys)
        keys, first_indexes = level.keys, level.first_indexes
        _require(keys[:-1] < keys[1:], "has keys out of order")
        _require(keys[first_indexes] >= separators, "has keys out of order")
        _require(keys[first_indexes[1:] - 1] < separators[1:], "has keys out of order")
        expected_counts = (*tree["page_counts"][:2], tree["entry_count"])
        _require((branch_count, len(numbers), len(keys)) == expected_counts, "has wrong counters")
        return level

    def _read_level(self, numbers: Array, kind: int, has_integer_keys: bool) -> _Level:
        problem = "has an invalid tree page"
        self.mark_used(numbers, np.ones_like(numbers))
        self.prefetch_pages(numbers, np.ones_like(numbers))
        content = self._read_pages(numbers, self.page_size, padding=NODE.itemsize + MAX_KEY_SIZE)
        starts = np.arange(len(numbers)) * self.page_size
        headers = _gather_items(content, HEADER, starts)
        counts = (headers["lower"].astype(np.int64) - HEADER.itemsize) // 2
        _require((headers["number"] == numbers) & (headers["kind"] == kind), problem)
        _require((counts > (kind == BRANCH_PAGE)) & (headers["lower"] % 2 == 0), problem)
        _require(headers["lower"] <= np.minimum(headers["upper"], self.page_size), problem)

        pointer_indexes = _concatenate_ranges((starts + HEADER.itemsize) // 2, counts)
        offsets: Array = np.frombuffer(content, "u2", len(content) // 2)[pointer_indexes]
        _require(offsets < self.page_size, problem)
        offsets = np.repeat(starts, counts) + offsets
        nodes = _gather_items(content, NODE, offsets)
        key_sizes, key_offsets = nodes["key_size"], offsets + NODE.itemsize
        _require((nodes["flags"] <= (kind == LEAF_PAGE)) & (key_sizes <= MAX_KEY_SIZE), problem)
        ends = data_offsets = key_offsets + key_sizes
        if kind == LEAF_PAGE:
            ends = data_offsets + np.where(nodes["flags"] == OVERFLOW_NODE, 8, nodes["value"])
        # Nodes are aligned to 2 bytes, and leave neither gaps nor overlaps.
        ends = np.sort(np.concatenate([ends + (ends & 1), starts + headers["upper"]]))
        _require(ends == np.sort(np.concatenate([offsets, starts + self.page_size])), problem)

        if has_integer_keys:
            keys = _gather_items(content, np.dtype("u8"), key_offsets)
        else:
            width = max(int(key_sizes.max()), 1)
            keys = _gather_items(content, np.dtype(f"S{width}"), key_offsets)
            keys.view(np.uint8).reshape(-1, width)[np.arange(width) >= key_sizes[:, None]] = 0
        return _Level(content, nodes, keys, data_offsets, np.cumsum(counts) - counts)

    def _read_pages(self, numbers: Array, size: int, padding: int = 0) -> bytes:
        self._check_range(numbers, np.ones_like(numbers))
        offsets = (numbers * self.page_size).tolist()
        parts = [os.pread(self._descriptor, size, offset) for offset in offsets]
        return b"".join([*parts, bytes(padding)])

    def _check_range(self, numbers: Array, counts: Array) -> None:
        """Only free pages may lie beyond the end of the file: reading one raises SIGBUS."""
        problem = "is truncated or has an invalid page number"
        _require((numbers >= 0) & (numbers <= self._file_page_count - counts), problem)
        _require(counts.sum() <= self._file_page_count, problem)


class _MappedReader(_PageReader):
    def __init__(self, descriptor: int, page_size: int, mapping: mmap.mmap) -> None:
        super().__init__(descriptor, page_size)
        self._mapping = mapping

    def prefetch_pages(self, numbers: Array, counts: Array) -> None:
        self._check_range(numbers, counts)

    def _read_pages(self, numbers: Array, size: int, padding: int = 0) -> bytes:
        self._check_range(numbers, np.ones_like(numbers))
        offsets = (numbers * self.page_size).tolist()
        parts = [self._mapping[offset : offset + size] for offset in offsets]
        return b"".join([*parts, bytes(padding)])


def _gather_items(content: bytes, item_type: np.dtype[Any], offsets: Array) -> Array:
    size = item_type.itemsize
    items: Array = np.ndarray(len(content) - size + 1, f"V{size}", content, strides=(1,))
    return items[offsets].view(item_type)


def _concatenate_ranges(starts: Array, counts: Array) -> Array:
    """Return range(start, start + count) for each pair, as one array."""
    offsets: Array = np.repeat(starts + counts - np.cumsum(counts), counts)
    return offsets + np.arange(len(offsets))


def _require(condition: Any, problem: str) -> None:
    if not np.all(condition):
        raise StructureError(problem)
