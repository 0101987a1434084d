"""The rate limits of named tokens, which hold for the sum of all server processes.

A token's allowance grows with the monotonic clock. Each process counts the requests that it has
admitted, and records how much of the allowance has lapsed unused. The others use the sum of the
first and the maximum of the second. A process that is paused in the middle of a check can thus give
the token at most one extra request.
"""

from collections.abc import Iterable
from time import monotonic

from splitcast.http.server_table import FIRST_FREE_ROW, MAX_ROW_COUNT, MAX_SERVER_COUNT, ServerTable
from splitcast.settings.api_access import NamedToken

BURST_S = 2.0  # an idle named token saves up this many seconds of requests, and at least one
ROUNDING_MARGIN = 1e-6

BucketRows = dict[tuple[str, float], int]  # by a token's digest and rate


class RateBucket:
    __slots__ = ("_burst", "_index", "_lapsed_counts", "_rate", "_taken_counts")

    def __init__(self, table: ServerTable, rows: BucketRows, token: NamedToken) -> None:
        row, requests_per_s = rows[token.sha256, token.requests_per_s], token.requests_per_s
        self._taken_counts, self._lapsed_counts = table.get_row(row), table.get_row(row + 1)
        self._index, self._rate = table.server_index, requests_per_s
        self._burst = max(BURST_S * requests_per_s, 1) + ROUNDING_MARGIN

    def take_request(self) -> bool:
        """The request is counted before the check, so that a concurrent check sees it."""
        allowance = self._rate * monotonic()
        self._taken_counts[self._index] += 1
        unused = allowance - sum(self._taken_counts) + 1  # before this request
        if unused > (lapsed := max(self._lapsed_counts)):
            self._lapsed_counts[self._index] = lapsed = unused
        if unused - lapsed + self._burst >= 1:
            return True
        self.return_request()
        return False

    def return_request(self) -> None:
        self._taken_counts[self._index] -= 1


class BucketAllocator:
    """Runs in the main server. A token keeps its rows for as long as its rate is unchanged."""

    def __init__(self, table: ServerTable) -> None:
        self.rows: BucketRows = {}
        self._table, self._next_row = table, FIRST_FREE_ROW

    def assign_rows(self, tokens: Iterable[NamedToken]) -> BucketRows:
        previous, used_rows = self.rows, set(self.rows.values())
        keys = [(token.sha256, token.requests_per_s) for token in tokens]
        self.rows = {key: previous.get(key) or self._allocate_rows(used_rows) for key in keys}
        return self.rows

    def _allocate_rows(self, used_rows: set[int]) -> int:
        """Rows are reused as late as possible, since another process may still count in them."""
        while True:
            row = self._next_row
            self._next_row = row + 2 if row + 2 < MAX_ROW_COUNT else FIRST_FREE_ROW
            if row not in used_rows:
                for cells in (self._table.get_row(row), self._table.get_row(row + 1)):
                    for index in range(MAX_SERVER_COUNT):
                        cells[index] = 0.0
                return row
