"""Temporary storage that is in memory while small, and in an unnamed file in TMPDIR otherwise."""

import io
import tempfile
import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np

from splitcast.errors import StorageError
from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock

MAX_MEMORY_BYTES = 4 << 20


class Spool:
    def __init__(self) -> None:
        self._file = tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES)  # noqa: SIM115
        weakref.finalize(self, self._file.close)

    def append_bytes(self, content: bytes | memoryview) -> int:
        """Return the offset of `content`."""
        with _translate_errors():
            offset = self._file.seek(0, io.SEEK_END)
            self._file.write(content)
            self._file.flush()
        return offset

    def read_into(self, offset: int, buffer: memoryview) -> None:
        with _translate_errors():
            self._file.seek(offset)
            self._file.readinto(buffer)


@contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise StorageError(f"cannot buffer the readings in TMPDIR: {error.strerror}") from error


class SpooledBlock(NamedTuple):
    spool: Spool
    offset: int
    row_count: int
    first_timestamp: int
    last_timestamp: int
    detector_ids: tuple[str, ...]
    quantities: tuple[Quantity, ...]

    def load_block(self) -> ReadingBlock:
        timestamps = np.empty(self.row_count, np.int64)
        values = np.empty(
            (len(self.quantities), self.row_count, len(self.detector_ids)), np.float32
        )
        self.spool.read_into(self.offset, timestamps.data)
        self.spool.read_into(self.offset + timestamps.nbytes, values.data)
        return ReadingBlock(
            timestamps, self.detector_ids, dict(zip(self.quantities, values, strict=True))
        )


class SpooledBlocks(list[SpooledBlock]):
    def append_block(self, spool: Spool, block: ReadingBlock) -> None:
        offset = spool.append_bytes(block.timestamps.data)
        for values in block.values.values():
            spool.append_bytes(np.ascontiguousarray(values).data)
        first, last = block.timestamps[[0, -1]].tolist()
        self.append(
            SpooledBlock(
                spool,
                offset,
                len(block.timestamps),
                first,
                last,
                block.detector_ids,
                tuple(block.values),
            )
        )

    def load_blocks(self) -> Iterator[ReadingBlock]:
        return (entry.load_block() for entry in self)
