"""A request's body: in memory while it is small, and in an unnamed file in TMPDIR otherwise."""

import tempfile
import weakref
from http import HTTPStatus
from typing import IO

from splitcast.api.responses import HttpError

MAX_MEMORY_BYTES = 1 << 20


class RequestBody:
    def __init__(self) -> None:
        self._file = tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES)  # noqa: SIM115
        self._byte_count = 0
        weakref.finalize(self, self._file.close)

    def __len__(self) -> int:
        return self._byte_count

    def append_bytes(self, fragment: bytes) -> None:
        try:
            self._byte_count += self._file.write(fragment)
        except OSError as error:
            message = f"cannot buffer the request body in TMPDIR: {error.strerror}"
            raise HttpError(HTTPStatus.INSUFFICIENT_STORAGE, message) from error

    def open_stream(self) -> IO[bytes]:
        """Return the content from its start. The stream is valid while this object exists."""
        self._file.seek(0)
        return self._file
