"""Omits the zeros with which a publisher fills the rest of a table, such as that of a day.

A few zeros just ahead may also be measurements of a feed whose clock is ahead. They count as
padding if this input, or an earlier one of the source, has zeros for them that reach far ahead.
"""

import math
import time
from collections.abc import Callable

from msgspec import msgpack

from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.samples import MAX_EMPTY_FUTURE_S
from splitcast.schema.time_grid import DAY_S

DOCUMENT_NAME = "padding"
MAX_SPAN_S = 2 * DAY_S  # from the present, for which one input marks later ones as padded

# A row counts as future if it starts after the first Unix time, or ends after the second.
Parse = Callable[[float, float], list[ParsedReadings]]


class Padding:
    def __init__(self, documents: dict[str, bytes], interval_s: int) -> None:
        content, self._interval_s = documents.get(DOCUMENT_NAME), interval_s
        # The start of the last row that any input has shown to be padding
        self._last_time = self._saved_time = msgpack.decode(content, type=int) if content else 0

    def parse_input(
        self, parse: Parse, write_time: float, is_old: bool = False
    ) -> tuple[list[ParsedReadings], bool]:
        """Return the results, and whether they omit padding and no other row in the future.

        If the input `is_old`, it is judged only as of `write_time`, so it needs no earlier one.
        """
        was_known = self._last_time + self._interval_s > write_time
        if was_known and (outcome := self._parse_padded(parse, write_time)):
            return outcome
        results = parse(write_time if is_old else math.inf, math.inf)
        if len(results) != 1 or "future" not in results[0].rejection_counts:
            return results, False
        max_start = self._find_start(results[0])
        if max_start < math.inf and (outcome := self._parse_padded(parse, write_time, True)):
            return outcome
        return parse(math.inf, math.inf) if is_old else results, False

    def collect_unsaved_documents(self) -> dict[str, bytes]:
        is_saved, self._saved_time = self._saved_time == self._last_time, self._last_time
        return {} if is_saved else {DOCUMENT_NAME: msgpack.encode(self._last_time)}

    def _find_start(self, result: ParsedReadings) -> float:
        """Return the time after which `result` shows padding by itself, or inf."""
        rows = result.findings.future_rows
        max_start = rows.find_padding_start(result.accepted_count > 0)
        if max_start < math.inf:
            last_time = int(min(rows.last_time, time.time() + MAX_SPAN_S))
            self._last_time = max(self._last_time, last_time)
        return max_start

    def _parse_padded(
        self, parse: Parse, write_time: float, is_proven: bool = False
    ) -> tuple[list[ParsedReadings], bool] | None:
        """Omit the last zeros that had not ended at `write_time`. Return None if in doubt."""
        results = parse(math.inf, write_time)
        if len(results) != 1 or "future" not in results[0].rejection_counts:
            return results, False
        rows = results[0].findings.future_rows
        if not is_proven:
            self._find_start(results[0])
            if rows.last_time > self._last_time:
                return None
        if not rows.has_traffic:
            return results, True
        # Traffic far beyond `write_time` shows that it is wrong, so the zeros may be measured too.
        if rows.last_traffic_time > write_time + MAX_EMPTY_FUTURE_S:
            return None
        return parse(rows.last_traffic_time, math.inf), rows.last_traffic_time <= time.time()
