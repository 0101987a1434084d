"""Columns that mark readings as valid or invalid."""

import re
from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

from splitcast.ingest import columns
from splitcast.ingest.source import SourceDescription, split_list
from splitcast.region.manifest import Quantity
from splitcast.region.table import MISSING_TEXTS

TRUE_TEXTS = frozenset(["1", "true", "t", "yes", "y"])
FALSE_TEXTS = frozenset(["0", "false", "f", "no", "n"])
VALID_TEXTS = frozenset(["ok", "good", "valid", "normal"])
INVALID_PATTERN = re.compile("bad|invalid|error|faulty?|failed|imputed|missing|offline|suspect")


class Quality(IntEnum):
    VALID = 0
    INVALID = 1
    UNKNOWN = 2


class QualityColumn(NamedTuple):
    label: str
    name: str  # normalized, without the subject
    subject: Quantity | int | None  # what it is about: a quantity, a column or the whole row


def find_quality_columns(header: columns.Header, others: Iterable[int]) -> dict[int, QualityColumn]:
    """A quantity, or the label of one of the `others`, may precede or follow "status"."""
    names = list(map(columns.normalize_label, header.labels))
    subjects = columns.QUANTITY_WORDS | {names[index]: index for index in others}
    found, indexes = {}, header.match_role("quality")
    for index in indexes if header.is_stated("quality") else sorted(header.list_available()):
        label, name = header.cells[index], names[index]
        if index in indexes:
            found[index] = QualityColumn(label, name, None)
        splits = [(name[: gap.start()], name[gap.end() :]) for gap in re.finditer("_", name)]
        for subject, rest in [split[::-1] for split in reversed(splits)] + splits:
            if subject in subjects and re.fullmatch(columns.QUALITY_COLUMN, rest):
                found[index] = QualityColumn(label, rest, subjects[subject])
    return found


def classify_quality(name: str, description: SourceDescription, text: str) -> Quality:
    """Return what the cell `text` of the column `name` states."""
    text = _normalize_value(text)
    valid_texts, invalid_texts = (
        set(map(_normalize_value, split_list(values)))
        for values in (description.valid_quality, description.invalid_quality)
    )
    if text in invalid_texts or text in valid_texts:
        return Quality(text in invalid_texts)
    if valid_texts or invalid_texts:
        return Quality.UNKNOWN if valid_texts and invalid_texts else Quality(bool(valid_texts))
    if text in VALID_TEXTS or text in MISSING_TEXTS:
        return Quality.VALID
    if INVALID_PATTERN.fullmatch(text):
        return Quality.INVALID
    # A partly observed count is completed by its source; a partly covered one may not be.
    if (re.fullmatch(columns.OBSERVED_COLUMN, name) and re.fullmatch(r"\d+([.,]\d+)?", text)) or (
        re.fullmatch(columns.COVERAGE_COLUMN, name) and text in ("0", "100")
    ):
        return Quality(text == "0")
    if text in TRUE_TEXTS or text in FALSE_TEXTS:
        if re.fullmatch(columns.ERROR_COLUMN, name):
            return Quality(text in TRUE_TEXTS)
        if re.fullmatch(f"{columns.VALIDITY_COLUMN}|{columns.OBSERVED_COLUMN}", name):
            return Quality(text in FALSE_TEXTS)
    return Quality.UNKNOWN


def _normalize_value(text: str) -> str:
    """Map "OK" to "ok", and "0.0" and "0 %" to "0"."""
    return re.sub(r"(?<=\d)([.,]0*)?\s?%?$", "", text.lower())
