"""Columns that mark a row as valid or invalid."""

import re
from enum import IntEnum

from splitcast.ingest.columns import ERROR_COLUMN, OBSERVED_COLUMN, VALIDITY_COLUMN
from splitcast.ingest.labels import remove_brackets
from splitcast.ingest.source import SourceDescription, split_list
from splitcast.region.table import MISSING_TEXTS, normalize_column_name

TRUE_TEXTS = frozenset(["1", "true", "t", "yes", "y"])
FALSE_TEXTS = frozenset(["0", "false", "f", "no", "n"])
VALID_TEXTS = frozenset(["ok", "good", "valid", "normal"])
INVALID_TEXTS = frozenset(
    [
        "bad",
        "invalid",
        "error",
        "fault",
        "faulty",
        "failed",
        "imputed",
        "missing",
        "offline",
        "suspect",
    ]
)


class Quality(IntEnum):
    VALID = 0
    INVALID = 1
    UNKNOWN = 2


def classify_quality(label: str, description: SourceDescription, text: str) -> Quality:
    """Return what the cell `text` of the column `label` states."""
    text = _normalize_value(text)
    valid_texts, invalid_texts = (
        set(map(_normalize_value, split_list(values)))
        for values in (description.valid_quality, description.invalid_quality)
    )
    if text in invalid_texts or text in valid_texts:
        return Quality(text in invalid_texts)
    if valid_texts or invalid_texts:
        return Quality.UNKNOWN if valid_texts and invalid_texts else Quality(bool(valid_texts))
    if text in INVALID_TEXTS or text in VALID_TEXTS or text in MISSING_TEXTS:
        return Quality(text in INVALID_TEXTS)
    name = normalize_column_name(remove_brackets(label))
    if re.fullmatch(OBSERVED_COLUMN, name) and re.fullmatch(r"\d+([.,]\d+)?", text):
        return Quality(text == "0")
    if text in TRUE_TEXTS or text in FALSE_TEXTS:
        if re.fullmatch(ERROR_COLUMN, name):
            return Quality(text in TRUE_TEXTS)
        if re.fullmatch(f"{VALIDITY_COLUMN}|{OBSERVED_COLUMN}", name):
            return Quality(text in FALSE_TEXTS)
    return Quality.UNKNOWN


def _normalize_value(text: str) -> str:
    """Map "OK" to "ok", and "0.0" and "0 %" to "0"."""
    return re.sub(r"(?<=\d)([.,]0*)?\s?%?$", "", text.lower())
