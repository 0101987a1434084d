"""What the two expression languages of a mapping have in common."""

import math
import re
from collections.abc import Callable, Iterator
from typing import IO, Any, Protocol

from splitcast.errors import InputError

Expression = Callable[[Any], object]  # of a record; returns None, a bool, a number or a text


class RecordReader(Protocol):
    """Selects the records of a mapping in documents of one format."""

    outer_record_count: int  # the results of the first `records` expression, in the last document
    next_page: str  # of the last document
    names: frozenset[str]  # its outermost keys, elements or column labels
    has_record_list: bool | None  # that expression has selected anything; None unless it is JSON
    has_filter: bool  # that expression may omit records

    def compile_expression(self, key: str, text: str) -> Expression:
        """Raise InputError if `text`, the value of the mapping's `key`, is invalid."""

    def iterate_records(self, stream: IO[bytes]) -> Iterator[Any]:
        """A record is valid only until the next one. None stands for a line that is unreadable."""


def format_value(value: object) -> str:
    """Return the result of an expression as text. A whole number has no decimal point."""
    if isinstance(value, str):
        return value.strip()
    if isinstance(value, float) and not math.isinf(value):
        return "" if math.isnan(value) else str(int(value) if value.is_integer() else value)
    return "" if value is None else str(value).lower()


def match_pattern(value: object, pattern: str) -> bool:
    return _compile_pattern(pattern).fullmatch(format_value(value)) is not None


def replace_pattern(value: object, pattern: str, replacement: str) -> str:
    try:
        return _compile_pattern(pattern).sub(replacement, format_value(value))
    except (re.error, IndexError) as error:
        raise InputError(f"the mapping's replacement {replacement!r:.80}: {error}") from None


def build_mapping_error(key: str, text: str, problem: object) -> InputError:
    return InputError(f"the mapping's {key} = {text!r:.200}: {problem}")


def _compile_pattern(pattern: str) -> re.Pattern[str]:
    try:
        return re.compile(pattern)
    except re.error as error:
        raise InputError(f"the mapping's regular expression {pattern!r:.80}: {error}") from None
