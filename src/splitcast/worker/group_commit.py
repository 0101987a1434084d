"""Lets the posts that arrive during one commit share the next transaction and its flushes."""

import threading
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Generic, TypeVar

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.storage.readings.operations import Operation
from splitcast.storage.readings.posts import count_shared_posts

Result = TypeVar("Result")


class GroupCommitter(Generic[Result]):
    """Applies operations in the order of arrival, on their callers' threads. It is thread-safe.

    No operation waits for a later one to arrive, so a single post has no added latency.
    """

    def __init__(
        self, apply_operations: Callable[[list[Operation]], Sequence[Result]], chunk_span_s: int
    ) -> None:
        """`apply_operations` must apply all of its operations durably, or none of them."""
        self._apply_operations, self._chunk_span_s = apply_operations, chunk_span_s
        self._condition, self._is_committing = threading.Condition(), False
        self._queue: deque[tuple[Operation, Future[Result]]] = deque()

    def apply_operation(self, operation: Operation) -> Result:
        with self._condition:
            self._queue.append(entry := (operation, future := Future[Result]()))
            self._condition.wait_for(
                lambda: future.done() or (not self._is_committing and self._queue[0] is entry)
            )
            if future.done():
                return future.result()
            group, self._is_committing = self._take_group(), True
        try:
            self._commit_group(group)
        finally:
            with self._condition:
                self._is_committing = False
                self._condition.notify_all()
        return future.result()

    def _take_group(self) -> list[tuple[Operation, Future[Result]]]:
        count = count_shared_posts([item for item, _ in self._queue], self._chunk_span_s)
        return [self._queue.popleft() for _ in range(max(count, 1))]

    def _commit_group(self, group: list[tuple[Operation, Future[Result]]]) -> None:
        try:
            results = self._apply_operations([operation for operation, _ in group])
        except BaseException as error:
            # After a failure of the disk, the group may be stored all the same.
            is_shared = isinstance(error, StorageError) and not isinstance(error, CorruptStoreError)
            for entry in group:
                if is_shared or len(group) == 1:
                    entry[1].set_exception(error)
                else:  # only the operation that has caused the error may fail
                    self._commit_group([entry])
        else:
            for (_, future), result in zip(group, results, strict=True):
                future.set_result(result)
