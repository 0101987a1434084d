"""Caches that avoid parsing, hashing, pickling or unpickling an unchanged document again."""

import pickle
from collections.abc import Callable, Hashable
from pathlib import Path
from typing import Any, Generic, TypeVar

Argument = TypeVar("Argument")
Value = TypeVar("Value")


class FileCache:
    """Keeps the last result of each function that reads a file. Results must not be modified."""

    def __init__(self) -> None:
        self._results: dict[object, tuple[Hashable, Any]] = {}  # with their files' versions

    def read_file(self, path: Path, read_document: Callable[[Path], Value]) -> Value:
        status = path.stat()  # before the read, so that a change during it is noticed later
        version = path, status.st_ino, status.st_ctime_ns, status.st_size
        if self._results.get(read_document, (None,))[0] != version:
            self._results[read_document] = version, read_document(path)
        document: Value = self._results[read_document][1]
        return document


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

    def decode_value(self, data: bytes) -> Value:
        if (last := self._last) is None or last[1] != data:
            last = self._last = pickle.loads(data), data
        return last[0]
