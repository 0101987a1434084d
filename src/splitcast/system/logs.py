"""Structured logs: one JSON object per line on standard error."""

import logging
import os
import sys
import threading
from collections import deque
from contextlib import suppress
from datetime import UTC, datetime

import orjson

MAX_QUEUED_LINES = 1000
CLOSE_TIMEOUT_S = 1.0
_STANDARD_FIELDS = frozenset(vars(logging.makeLogRecord({})))


class JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "message": record.getMessage(),
        }
        entry |= {key: value for key, value in vars(record).items() if key not in _STANDARD_FIELDS}
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return orjson.dumps(entry, default=str).decode()


class BackgroundHandler(logging.Handler):
    """Writes on another thread and drops lines, so a stalled or full log disk blocks nobody.

    The thread ends when no line is queued, because a server can only fork while it has no other.
    """

    def __init__(self) -> None:
        super().__init__()
        self._records: deque[logging.LogRecord] = deque()
        self._records_lock = threading.Lock()
        self._writer: threading.Thread | None = None

    def emit(self, record: logging.LogRecord) -> None:
        with self._records_lock:
            if len(self._records) < MAX_QUEUED_LINES:
                self._records.append(record)
            if self._writer is None:
                writer = threading.Thread(target=self._write_lines, name="log", daemon=True)
                with suppress(RuntimeError):  # no thread can be started; the next line tries again
                    writer.start()
                    self._writer = writer

    def close(self) -> None:
        if writer := self._writer:
            writer.join(CLOSE_TIMEOUT_S)
        super().close()

    def _write_lines(self) -> None:
        while record := self._take_record():
            with suppress(OSError, TypeError, ValueError):  # a traceback reads the source files
                os.write(sys.stderr.fileno(), f"{self.format(record)}\n".encode())

    def _take_record(self) -> logging.LogRecord | None:
        with self._records_lock:
            if self._records:
                return self._records.popleft()
            self._writer = None
            return None


def configure_logging() -> None:
    handler = BackgroundHandler()
    handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
