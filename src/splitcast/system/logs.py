"""Structured logs: one JSON object per line on standard error."""

import logging
import os
import queue
import sys
import threading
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
    """Writes on its own thread and drops lines, so a stalled or full log disk blocks nobody."""

    def __init__(self) -> None:
        super().__init__()
        self._lines: queue.Queue[logging.LogRecord | None] = queue.Queue(MAX_QUEUED_LINES)
        self._writer = threading.Thread(target=self._write_lines, name="log", daemon=True)
        self._writer.start()

    def emit(self, record: logging.LogRecord) -> None:
        with suppress(queue.Full):
            self._lines.put_nowait(record)

    def close(self) -> None:
        with suppress(queue.Full):
            self._lines.put_nowait(None)
            self._writer.join(CLOSE_TIMEOUT_S)
        super().close()

    def _write_lines(self) -> None:
        while record := self._lines.get():
            with suppress(OSError, TypeError, ValueError):  # a traceback reads the source files
                os.write(sys.stderr.fileno(), f"{self.format(record)}\n".encode())


def configure_logging() -> None:
    handler = BackgroundHandler()
    handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=logging.INFO, handlers=[handler])
