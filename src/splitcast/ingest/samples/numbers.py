"""The value cells of one input, which has one decimal mark."""

import math
import re
from array import array

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples.cells import MAX_QUOTED_LENGTH, quote_text
from splitcast.ingest.samples.evidence import Evidence
from splitcast.ingest.samples.source import format_option
from splitcast.region.table import (
    AMBIGUOUS_NUMBER_PATTERN,
    MISSING_TEXTS,
    find_decimal_marks,
    parse_number,
)
from splitcast.schema.quantities import Quantity

# If a column has both 970 and 1.240, its point may be a thousands separator.
INTEGER_PATTERN = re.compile(r"^[1-9]\d{1,2}$", re.MULTILINE)
PADDED_NUMBER_PATTERN = re.compile(r"^[1-9]\d{0,2}\.\d\d0$", re.MULTILINE)


def format_number(value: float) -> str:
    """Return a typed number as text that no decimal mark can turn into thousands."""
    text = str(value).removesuffix(".0")
    return f"{text}e0" if text[-4:-3] == "." and AMBIGUOUS_NUMBER_PATTERN.fullmatch(text) else text


class NumberParser:
    """Parses value cells, and records which decimal mark they prove.

    `is_point_default` means that commas separate the cells, so a point is no thousands separator.
    """

    def __init__(self, evidence: Evidence, is_point_default: bool, marks: frozenset[str]) -> None:
        self._marks = marks
        self._evidence, self._is_point_default = evidence, is_point_default

    def parse_texts(self, texts: list[str], quantity: Quantity) -> NDArray[np.float32]:
        """Return NaN for a missing value, and infinity for a text that is not a number."""
        joined_texts = "\n".join(texts)
        if "." in joined_texts or "," in joined_texts:
            for mark in sorted(find_decimal_marks(texts) & self._marks):
                self._evidence.add_proof("decimal_mark", mark, "")
            if quantity == "flow" and PADDED_NUMBER_PATTERN.search(joined_texts):
                self._is_point_default &= not INTEGER_PATTERN.search(joined_texts)
        if "." not in joined_texts or quantity != "flow" or self._get_decimal_mark(".") == ".":
            try:
                return np.asarray(array("f", [float(text or "nan") for text in texts]))
            except ValueError:
                pass  # some cell needs the slower parser
        numbers = array("f")
        for text in texts:
            try:
                numbers.append(self._parse_cell(text, quantity))
            except ValueError:
                numbers.append(math.inf)
        return np.asarray(numbers)

    def describe_error(self, text: str, quantity: Quantity) -> str:
        try:
            self._parse_cell(text, quantity)
        except ValueError as error:
            return str(error)
        return f"{quote_text(text)} is not a finite number"

    def _get_decimal_mark(self, written_mark: str) -> str | None:
        """Return the input's decimal mark, if it is known for a number with `written_mark`."""
        mark = self._evidence.require_value("decimal_mark")
        if self._evidence.is_contradicted("decimal_mark"):
            return None
        return mark or ("." if written_mark == "." and self._is_point_default else None)

    def _parse_cell(self, text: str, quantity: Quantity) -> float:
        if text.lower() in MISSING_TEXTS:
            return math.nan
        if len(text) > MAX_QUOTED_LENGTH:
            raise ValueError(f"{quote_text(text)} is not a number")
        if not (match := AMBIGUOUS_NUMBER_PATTERN.fullmatch(text)):
            return parse_number(text)
        # Only a flow can reach 1000, so the mark in another quantity is a decimal mark.
        mark = self._get_decimal_mark(match[1]) if quantity == "flow" else match[1]
        if mark is None:
            raise ValueError(
                f"{text!r} is ambiguous: {match[1]!r} may be a decimal mark or a thousands "
                f"separator; set {format_option('decimal_mark')}"
            )
        return parse_number(text, mark)
