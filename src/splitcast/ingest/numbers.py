"""The value cells of one input, which has one decimal mark."""

import math
import re
from array import array

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.cells import MAX_QUOTED_LENGTH, quote_text
from splitcast.ingest.evidence import Evidence
from splitcast.ingest.source import format_option
from splitcast.region.manifest import Quantity
from splitcast.region.table import MISSING_TEXTS, parse_number

AMBIGUOUS_NUMBER_PATTERN = re.compile(r"[1-9]\d{0,2}([.,])\d{3}")
# A mark that cannot group thousands, as in "12,5" or "0.125".
DECIMAL_MARK_PATTERN = re.compile(r"(?:(?<=^0)(?=.\d+$)|(?=.(?:\d\d?|\d{4,})$))[.,]", re.MULTILINE)


class NumberParser:
    """`is_point_default`: commas separate the cells, so a point is no thousands separator."""

    def __init__(self, evidence: Evidence, is_point_default: bool) -> None:
        self._evidence, self._is_point_default = evidence, is_point_default

    def parse_texts(self, texts: list[str], quantity: Quantity) -> NDArray[np.float32]:
        """Return NaN for a missing value, and infinity for a text that is not a number."""
        joined_texts = "\n".join(texts)
        has_marks = "." in joined_texts or "," in joined_texts
        if has_marks and not self._evidence.get_value("decimal_mark"):
            marks = set(DECIMAL_MARK_PATTERN.findall(joined_texts))
            if len(marks) == 1:
                self._evidence.add_proof("decimal_mark", marks.pop(), "")
        if "." not in joined_texts or self._is_point_decimal():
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

    def _is_point_decimal(self) -> bool:
        mark = self._evidence.get_value("decimal_mark")
        return mark == "." or (mark is None and self._is_point_default)

    def _parse_cell(self, text: str, quantity: Quantity) -> float:
        if text.lower() in MISSING_TEXTS:
            return math.nan
        if len(text) > MAX_QUOTED_LENGTH:
            raise ValueError(f"{quote_text(text)} is not a number")
        match = AMBIGUOUS_NUMBER_PATTERN.fullmatch(text)
        if not match or (match[1] == "." and self._is_point_decimal()):
            return parse_number(text)
        mark = self._evidence.require_value("decimal_mark")
        if mark is None and quantity == "flow":  # no other quantity reaches 1000
            raise ValueError(
                f"{text!r} is ambiguous: {match[1]!r} may be a decimal mark or a thousands "
                f"separator; set {format_option('decimal_mark')}"
            )
        return float(text.replace(match[1], "." if mark in (None, match[1]) else ""))
