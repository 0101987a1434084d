"""Prefetches the Python objects that a step uses, which other processes have evicted meanwhile.

The interpreter reaches an object through several pointers, and waits for each cache miss in turn.
A list of the addresses lets the processor overlap those misses. The list comes from one profiled
step. A prefetch neither faults nor changes anything, so an outdated address only wastes time.
journal/small-site-cost.md has the gains.
"""

import builtins
import ctypes
import gc
import logging
import struct
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from types import CodeType, FrameType, FunctionType

import numpy as np

from splitcast.compiler.executor import ITEMS_OFFSET
from splitcast.compiler.instructions import INSTRUCTION_LENGTH
from splitcast.compiler.loops import Loop, list_supported_targets
from splitcast.compiler.machine_code import load_entry_point
from splitcast.schema.arrays import Integers

LINE_SIZE = 64
MAX_OBJECT_SIZE, MAX_CONTENT_SIZE = 256, 2048  # bytes; the content is that of a dict or a list
MAX_REFERENT_COUNT = 48
MAX_LINE_COUNT = 8192  # per section. More would evict each other from a cache of 1 MB.
MAX_CALL_COUNT = 4000  # of a profiled step; that of a site with 6 neighbors has about 700

# Only this interpreter's layout has been tested. Any other one prefetches nothing.
IS_SUPPORTED = sys.implementation.cache_tag == "cpython-311" and sys.maxsize > 2**32
# In its structs, the offsets of the pointers to the content of a dict, a list and an array.
_CONTENT_OFFSETS = {dict: 32, list: 24, np.ndarray: 32}
# An instance of a class with this flag has the pointer to its attributes before its header.
_MANAGED_DICT_FLAG, _ATTRIBUTES_OFFSET = 1 << 4, -32
_TYPE_OFFSETS = 0, 128, 168, 384  # of the reference count, the slots, the flags and the version

_prefetchers: dict[str, Callable[[], object]] = {}  # by section

logger = logging.getLogger(__name__)


def prefetch_section(name: str) -> None:
    """Prefetch what the step uses until the next call. Without a recording, do nothing.

    A section should begin after a wait, and after a computation that fills the cache.
    """
    if prefetch := _prefetchers.get(name):
        prefetch()


class _Section:
    """The memory of the objects that its frames could reach. It keeps none of them alive."""

    def __init__(self) -> None:
        self._sizes: dict[int, int] = {}  # by address
        self._expanded_ids: set[int] = set()
        self._codes: dict[int, tuple[CodeType, dict[str, object]]] = {}  # with globals, by id
        self._types: set[type] = set()

    def add_frame(self, frame: FrameType) -> None:
        """Add its variables, and the objects to which those refer."""
        code = frame.f_code
        self._codes[id(code)] = code, frame.f_globals
        if code.co_cellvars or code.co_freevars:
            return  # a profiler writes `f_locals` back, which could revert another thread's write
        items, expanded_ids = [], self._expanded_ids
        for item in frame.f_locals.values():
            if (address := id(item)) in expanded_ids:
                continue
            expanded_ids.add(address)
            items.append(item)
            if len(referents := gc.get_referents(item)) <= MAX_REFERENT_COUNT:
                items += referents
                if type(item).__flags__ & _MANAGED_DICT_FLAG and not isinstance(item, type):
                    self._sizes[address + _ATTRIBUTES_OFFSET] = 1
                    self._add_target(address + _ATTRIBUTES_OFFSET, 8 * len(referents))
        self.add_objects(items)

    def add_objects(self, items: Iterable[object]) -> None:
        sizes = self._sizes
        for item in items:
            if (address := id(item)) in sizes:
                continue
            self._types.add(kind := type(item))
            sizes[address] = size = min(kind.__basicsize__, MAX_OBJECT_SIZE)
            if kind is tuple:
                sizes[address] = min(item.__sizeof__(), MAX_OBJECT_SIZE)
            elif kind in _CONTENT_OFFSETS:
                size = LINE_SIZE if kind is np.ndarray else item.__sizeof__() - size
                self._add_target(address + _CONTENT_OFFSETS[kind], min(size, MAX_CONTENT_SIZE))

    def compute_lines(self) -> Integers:
        """Add the code, its globals and the types. Return the address of each cache line."""
        names, items = set[str](), list[object]([builtins.__dict__])
        for address, (code, namespace) in self._codes.items():
            names.update(code.co_names)
            self._sizes[address] = code.__sizeof__()
            items += namespace, code.co_consts, *code.co_consts, *map(namespace.get, code.co_names)
        items += map(builtins.__dict__.get, names)
        self._types.update(item for item in items if isinstance(item, type))
        for kind in {base for item in self._types for base in item.__mro__}:
            self._sizes.update({id(kind) + offset: 1 for offset in _TYPE_OFFSETS})
            items += map(vars(kind).get, names.intersection(vars(kind)))
        items += [item.fget for item in items if type(item) is property]
        self.add_objects(
            x for x in items if type(x) is not FunctionType or id(x.__code__) in self._codes
        )
        starts, sizes = np.array([[*self._sizes], [*self._sizes.values()]], np.int64)
        counts = (starts % LINE_SIZE + sizes + LINE_SIZE - 1) // LINE_SIZE
        indexes = np.arange(counts.sum()) - np.repeat(counts.cumsum() - counts, counts)
        lines: Integers = np.unique(np.repeat(starts // LINE_SIZE, counts) + indexes) * LINE_SIZE
        return lines

    def _add_target(self, pointer_address: int, size: int) -> None:
        """The pointer must be part of a live object. Its target is never read."""
        if size > 0 and (address := ctypes.c_int64.from_address(pointer_address).value):
            self._sizes[address] = size


class _Profiler:
    """Assigns each frame to the section in which it returns, and to those that it spans."""

    def __init__(self) -> None:
        self.sections = defaultdict[str, _Section](_Section)
        self.name = ""  # of the current section. It is empty again if the recording is abandoned.
        self._call_count = 0

    def observe_event(self, frame: FrameType, event: str, argument: object) -> None:
        """An exception would be raised at an arbitrary point of the step."""
        try:
            if event == "c_call":
                self.sections[self.name].add_objects([argument])
            elif event == "return":
                self.sections[self.name].add_frame(frame)
                self._call_count += 1
            elif event == "call" and frame.f_code is prefetch_section.__code__:
                caller = frame.f_back
                while caller and caller.f_code is not record_sections.__code__:
                    self.sections[self.name].add_frame(caller)
                    caller = caller.f_back
                self.name = frame.f_locals["name"]
        except Exception:
            self._call_count = MAX_CALL_COUNT + 1
        if self._call_count > MAX_CALL_COUNT:
            self.name = ""
            sys.setprofile(None)


def record_sections(run_step: Callable[[], object]) -> None:
    """Call `run_step` with a profiler, and replace what `prefetch_section` prefetches.

    `run_step` is one pass of a loop, so what precedes its first section belongs to its last one.
    A failure of the recording only leaves nothing to prefetch.
    """
    _prefetchers.clear()
    if not IS_SUPPORTED or sys.getprofile():
        run_step()
        return
    sys.setprofile((profiler := _Profiler()).observe_event)
    try:
        run_step()
    finally:
        sys.setprofile(None)
    if not profiler.name:
        return
    try:
        lines = {name: section.compute_lines() for name, section in profiler.sections.items()}
        lines[profiler.name] = np.union1d(lines[profiler.name], lines.pop(""))
        for name, addresses in lines.items():
            if len(addresses) <= MAX_LINE_COUNT:
                _prefetchers[name] = _create_prefetcher(addresses)
    except Exception:
        logger.warning("the step's objects are not prefetched", exc_info=True)


def _create_prefetcher(addresses: Integers) -> Callable[[], object]:
    target = list_supported_targets()[0]
    loop_index = target.list_loops().index(Loop("prefetch", (), 1))
    fields = loop_index, 0, 1, 1, len(addresses)
    table = struct.pack("5q", *fields).ljust(8 * INSTRUCTION_LENGTH, b"\0")
    run_table, arguments = load_entry_point(target), (addresses,)
    return lambda: run_table(table, len(table), id(arguments) + ITEMS_OFFSET)
