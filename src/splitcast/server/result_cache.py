"""Reuses the results of the previous computation whose inputs have not changed."""

from collections.abc import Callable, Hashable, Iterable
from typing import Generic, TypeVar

Key = TypeVar("Key", bound=Hashable)
Result = TypeVar("Result")


class ResultCache(Generic[Key, Result]):
    """Keeps the results of the last call only."""

    def __init__(self) -> None:
        self._state: tuple[object, dict[Key, Result]] = None, {}

    def compute_results(
        self, function: Callable[[Key], Result], keys: Iterable[Key], context: object
    ) -> list[Result]:
        """The result of `function` must depend only on its key and on `context`."""
        previous_context, previous = self._state
        previous = previous if context == previous_context else {}
        results = {key: previous[key] if key in previous else function(key) for key in keys}
        self._state = context, results
        return list(results.values())
