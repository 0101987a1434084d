"""Caches that avoid parsing, hashing, pickling or unpickling an unchanged document again."""

import io
import pickle
import time
from collections.abc import Callable, Hashable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from math import inf
from pathlib import Path
from typing import Any, Generic, TypeVar, cast

from splitcast.system.tuning import pause_garbage_collection

MIN_PAUSED_READ_BYTES = 16 * 1024  # a pickle consists of frames of about 64 KB
PAUSE_FACTOR = 1.0  # of the CPU time that the previous frame took

Argument = TypeVar("Argument")
Value = TypeVar("Value")


@dataclass(frozen=True)
class FileRead:
    """A call that reads files, and their versions before it."""

    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    versions: dict[Path, Hashable]
    # The last result, if only later files than the first have changed since. A forked process has
    # it, and a pickle omits it.
    previous: object = field(compare=False, default=None)

    def __reduce__(self) -> tuple[object, ...]:
        return FileRead, (self.function, self.arguments, self.versions)

    def call_function(self) -> Any:
        return self.function(*self.arguments, *([self.previous] if self.previous else []))


class DeferredReadError(Exception):
    """A result is not cached, and its files exceed `FileCache.max_byte_count`."""


class FileCache:
    """Keeps the last result of each function that reads files. Results must not be modified."""

    def __init__(self) -> None:
        self.max_byte_count = inf  # of the files of one read
        self.deferred_reads: list[FileRead] = []  # one for each DeferredReadError
        self._results: dict[object, tuple[FileRead, Any]] = {}  # by function
        self._permitted_reads: dict[object, FileRead] = {}  # the same; these may have any size

    def read_file(self, path: Path, read_document: Callable[[Path], Value]) -> Value:
        return self.read_files([path], read_document, path)

    def read_files(
        self, paths: Sequence[Path], function: Callable[..., Value], *arguments: object
    ) -> Value:
        """`function(*arguments)` must depend only on `paths`, of which any may be absent.

        While the first file is unchanged, `function` may get its last result as a further argument.
        """
        versions: dict[Path, Hashable] = dict.fromkeys(paths)
        byte_count = 0
        for path in paths:
            with suppress(FileNotFoundError):
                status = path.stat()  # before the read, so that a change during it is noticed later
                versions[path] = status.st_ino, status.st_ctime_ns, status.st_size
                byte_count += status.st_size
        read = FileRead(function, arguments, versions)
        cached_read, result = self._results.get(function, (None, None))
        if read != cached_read:
            if (
                cached_read
                and (cached_read.arguments, cached_read.versions.get(paths[0]))
                == (arguments, versions[paths[0]])
                and not isinstance(result, Exception)
            ):
                read = replace(read, previous=result)
            if byte_count > self.max_byte_count and read != self._permitted_reads.get(function):
                self.deferred_reads.append(read)
                raise DeferredReadError
            self.add_result(read, result := read.call_function())
        if isinstance(result, Exception):
            raise result.with_traceback(None)
        return cast(Value, result)

    def add_result(self, read: FileRead, result: object) -> None:
        """If `result` is an exception, `read_files` raises it until a file changes."""
        self._results[read.function] = replace(read, previous=None), result

    def permit_read(self, read: FileRead) -> None:
        """Let `read_files` run a deferred `read` itself."""
        self._permitted_reads[read.function] = replace(read, previous=None)


class LastResultCache(Generic[Argument, Value]):
    """Like `lru_cache(maxsize=1)`, for an immutable argument that has no hash. Thread-safe."""

    def __init__(self, function: Callable[[Argument], Value]) -> None:
        self._function = function
        self._last: tuple[Argument, Value] | None = None

    def get_result(self, argument: Argument) -> Value:
        last = self._last
        result = last[1] if last and last[0] == argument else self._function(argument)
        self._last = argument, result  # which releases an equal argument
        return result


class CachingPickler(Generic[Value]):
    """Keeps the last immutable value with its pickle. Any thread may call it."""

    def __init__(self) -> None:
        self._last: tuple[Value, bytes] | None = None

    def encode_value(self, value: Value) -> bytes:
        if (last := self._last) is None or last[0] is not value:
            last = self._last = value, pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
        return last[1]

    def decode_value(self, data: bytes, is_throttled: bool = False) -> Value:
        """With `is_throttled`, other threads have the GIL for half of the time."""
        if (last := self._last) is None or last[1] != data:
            with pause_garbage_collection():
                value = pickle.load(_ThrottledReader(data)) if is_throttled else pickle.loads(data)
            last = self._last = value, data
        return last[0]


class _ThrottledReader(io.BytesIO):
    """Sleeps before each frame of a pickle, since the unpickler itself never releases the GIL."""

    def __init__(self, data: bytes) -> None:
        super().__init__(data)
        self._cpu_time_s = time.thread_time()

    def read(self, size: int | None = -1, /) -> bytes:
        if size and size >= MIN_PAUSED_READ_BYTES:
            time.sleep(PAUSE_FACTOR * (time.thread_time() - self._cpu_time_s))
            self._cpu_time_s = time.thread_time()
        return super().read(size)
