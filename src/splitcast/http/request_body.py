"""A request's body. It stays in memory, because the server must never wait for a disk."""

import io
import os
import weakref
from http import HTTPStatus
from typing import IO

from splitcast.http.responses import HttpError
from splitcast.system.memory_file import create_memory_file

MAX_COPIED_BYTES = 1 << 20  # a larger body is in an anonymous file, which the worker opens


class RequestBody:
    def __init__(self) -> None:
        self._file: IO[bytes] = io.BytesIO()
        self._byte_count = 0
        self._forwarded: object = None

    def __len__(self) -> int:
        return self._byte_count

    def __reduce__(self) -> tuple[object, ...]:
        """The worker reads a large body from the server's file, while this object exists."""
        if self._byte_count <= MAX_COPIED_BYTES:
            return _ForwardedBody, (self.open_stream().read(), self._byte_count)
        return _ForwardedBody, (f"/proc/{os.getpid()}/fd/{self._file.fileno()}", self._byte_count)

    @classmethod
    def take_over(cls, forwarded: "RequestBody") -> "RequestBody":
        """Return a body that stays valid after the sending process has released its own."""
        body = cls()
        body._file, body._byte_count = forwarded.open_stream(), len(forwarded)
        body._forwarded = forwarded  # which closes the file when it is released
        return body

    def append_bytes(self, fragment: bytes) -> None:
        try:
            if self._byte_count <= MAX_COPIED_BYTES < self._byte_count + len(fragment):
                content = self.open_stream().read()
                self._file = open(create_memory_file("request-body"), "w+b")  # noqa: SIM115
                weakref.finalize(self, self._file.close)
                self._file.write(content)
            self._byte_count += self._file.write(fragment)
            self._file.flush()
        except OSError as error:
            message = f"cannot buffer the request body: {error.strerror}"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message) from error

    def open_stream(self) -> IO[bytes]:
        """Return the content from its start. The stream is valid while this object exists."""
        self._file.seek(0)
        return self._file


class _ForwardedBody:
    def __init__(self, source: bytes | str, byte_count: int) -> None:
        """`source` is the content or its path."""
        self._source, self._byte_count = source, byte_count

    def __len__(self) -> int:
        return self._byte_count

    def open_stream(self) -> IO[bytes]:
        if isinstance(self._source, bytes):
            return io.BytesIO(self._source)
        file = open(self._source, "rb")  # noqa: SIM115
        weakref.finalize(self, file.close)
        return file
