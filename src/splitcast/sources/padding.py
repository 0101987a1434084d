"""Omits the zeros with which a publisher fills the rest of a table, such as that of a day.

A few zeros just ahead may also be measurements of a feed whose clock is ahead. They count as
padding if this input, or an earlier one with the same last row, has zeros that reach far ahead.
"""

import math
import time
from collections.abc import Callable

from msgspec import msgpack

from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.samples import MAX_EMPTY_FUTURE_S

DOCUMENT_NAME, MAX_TABLE_COUNT = "padded_tables", 64

# A row counts as future if it starts after the first Unix time, or ends after the second.
Parse = Callable[[float, float], list[ParsedReadings]]


class Padding:
    def __init__(self, documents: dict[str, bytes], interval_s: int) -> None:
        content, self._interval_s = documents.get(DOCUMENT_NAME), interval_s
        # The start of the last row of the newest padded tables, which identifies their versions
        self._last_times = msgpack.decode(content, type=list[int]) if content else []
        self._is_saved = True

    def parse_input(
        self, parse: Parse, write_time: float, is_old: bool = False
    ) -> tuple[list[ParsedReadings], bool]:
        """Return the results, and whether they omit padding and no other row in the future.

        If the input `is_old`, it is judged only as of `write_time`, so it needs no earlier one.
        """
        was_known = max(self._last_times, default=0) + self._interval_s > write_time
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
        is_saved, self._is_saved = self._is_saved, True
        return {} if is_saved else {DOCUMENT_NAME: msgpack.encode(self._last_times)}

    def _find_start(self, result: ParsedReadings) -> float:
        """Return the time after which `result` shows padding by itself, or inf."""
        rows = result.findings.future_rows
        max_start = rows.find_padding_start(result.accepted_count > 0)
        if max_start < math.inf and rows.last_time not in self._last_times:
            last_times = sorted([*self._last_times, int(rows.last_time)])[-MAX_TABLE_COUNT:]
            self._is_saved &= last_times == self._last_times
            self._last_times = last_times
        return max_start

    def _parse_padded(
        self, parse: Parse, write_time: float, is_proven: bool = False
    ) -> tuple[list[ParsedReadings], bool] | None:
        """Omit the last zeros that had not ended at `write_time`. Return None if in doubt."""
        results = parse(math.inf, write_time)
        if len(results) != 1 or "future" not in results[0].rejection_counts:
            return results, False
        rows = results[0].findings.future_rows
        is_proven = is_proven or self._find_start(results[0]) < math.inf
        if not (is_proven or rows.last_time in self._last_times):
            return None
        if not rows.has_traffic:
            return results, True
        # Traffic far beyond `write_time` shows that it is wrong, so the zeros may be measured too.
        if rows.last_traffic_time > write_time + MAX_EMPTY_FUTURE_S:
            return None
        return parse(rows.last_traffic_time, math.inf), rows.last_traffic_time <= time.time()
