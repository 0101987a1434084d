"""Columns that mark readings as valid or invalid."""

import re
from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

from splitcast.ingest.samples import column_names
from splitcast.ingest.samples.source import SourceDescription, split_list
from splitcast.ingest.tables import columns
from splitcast.region.table import MISSING_TEXTS
from splitcast.schema.quantities import Quantity

TRUE_TEXTS = frozenset(["1", "true", "t", "yes", "y"])
FALSE_TEXTS = frozenset(["0", "false", "f", "no", "n"])
VALID_TEXTS = frozenset(["ok", "good", "valid", "normal"])
INVALID_PATTERN = re.compile("bad|invalid|error|faulty?|failed|imputed|missing|offline|suspect")
SHARE_COLUMN = f"{column_names.OBSERVED_COLUMN}|{column_names.COVERAGE_COLUMN}"
EQUIPMENT_PATTERN = re.compile("(gps|gnss|gsm|gprs|lte|vpn|ups|modem)_status")
HEALTHY_EQUIPMENT_TEXTS = frozenset(
    ["locked", "fix", "synced", "connected", "online", "up", "mains"]
)
SHARE_PATTERN = re.compile(r"\d+([.,]\d+)?")


class Quality(IntEnum):
    VALID = 0
    INVALID = 1
    UNKNOWN = 2


class QualityColumn(NamedTuple):
    label: str
    name: str  # normalized, without the subject
    subject: Quantity | int | None  # what it is about: a quantity, a column or the whole row
    is_stated: bool = False  # by quality_column


def find_quality_columns(header: columns.Header, others: Iterable[int]) -> dict[int, QualityColumn]:
    """A quantity, or the label of one of the `others`, may precede or follow "status"."""
    names = list(map(column_names.normalize_label, header.labels))
    subjects = column_names.QUANTITY_WORDS | {names[index]: index for index in others}
    found, indexes = {}, header.match_role("quality")
    stated_indexes = set(indexes if header.is_stated("quality") else ())
    for index in sorted(header.list_available() | stated_indexes):
        label, name, is_stated = header.cells[index], names[index], index in stated_indexes
        if index in indexes or (
            stated_indexes
            and re.fullmatch(column_names.QUALITY_COLUMN, name)
            # "gap" may also mean missing data, as in gap_filled.
            and set(columns.UNREAD_MEASUREMENT_PATTERN.findall(name)) <= {"gap"}
        ):
            found[index] = QualityColumn(label, name, None, is_stated)
        splits = [(name[: gap.start()], name[gap.end() :]) for gap in re.finditer("_", name)]
        for subject, rest in [split[::-1] for split in reversed(splits)] + splits:
            if subject in subjects and re.fullmatch(column_names.QUALITY_COLUMN, rest):
                found[index] = QualityColumn(label, rest, subjects[subject], is_stated)
    return found


def classify_quality(
    column: QualityColumn, is_only_column: bool, description: SourceDescription, text: str
) -> Quality:
    """Return what the cell `text` of `column` states.

    valid_quality and invalid_quality describe the column that quality_column names. Without that
    option they may mean any of several columns, so they cannot invert a flag such as error=1.
    """
    text, name = _normalize_value(text), column.name
    flag = _classify_flag(name, text)
    known = _classify_word(name, text) if flag is Quality.UNKNOWN else flag
    if description.quality_column and not column.is_stated:
        return Quality(known is Quality.INVALID)
    is_described = column.is_stated or is_only_column
    if flag is not Quality.UNKNOWN and not is_described:
        return flag
    valid_texts, invalid_texts = (
        set(map(_normalize_value, split_list(values)))
        for values in (description.valid_quality, description.invalid_quality)
    )
    if text in invalid_texts or text in valid_texts:
        return Quality(text in invalid_texts)
    if valid_texts and (is_described or known is Quality.UNKNOWN or text[:1].isdigit()):
        return Quality.UNKNOWN if invalid_texts and known != Quality.INVALID else Quality.INVALID
    if known is Quality.UNKNOWN and invalid_texts:
        return _classify_unlisted(column, text, invalid_texts)
    return known


def _classify_flag(name: str, text: str) -> Quality:
    """Classify a value whose meaning follows from the `name` of its column."""
    if text in ("0", "100") and re.fullmatch(SHARE_COLUMN, name):
        return Quality(text == "0")
    if text in TRUE_TEXTS or text in FALSE_TEXTS:
        if re.fullmatch(column_names.ERROR_COLUMN, name):
            return Quality(text in TRUE_TEXTS)
        if re.fullmatch(f"{column_names.VALIDITY_COLUMN}|{column_names.OBSERVED_COLUMN}", name):
            return Quality(text in FALSE_TEXTS)
    return Quality.UNKNOWN


def _classify_word(name: str, text: str) -> Quality:
    # A partly observed count is completed by its source; a partly covered one may not be.
    is_observed = re.fullmatch(column_names.OBSERVED_COLUMN, name) and SHARE_PATTERN.fullmatch(text)
    if text in VALID_TEXTS or text in MISSING_TEXTS or is_observed:
        return Quality.VALID
    if INVALID_PATTERN.fullmatch(text):
        return Quality.INVALID
    is_healthy = text in HEALTHY_EQUIPMENT_TEXTS and EQUIPMENT_PATTERN.fullmatch(name)
    return Quality.VALID if is_healthy else Quality.UNKNOWN


def _classify_unlisted(column: QualityColumn, text: str, invalid_texts: set[str]) -> Quality:
    """Classify a value that is not understood, if only the invalid values are listed."""
    if re.fullmatch(SHARE_COLUMN, column.name):
        if not all(map(SHARE_PATTERN.fullmatch, [text, *invalid_texts])):
            return Quality.UNKNOWN
        share, *limits = (float(item.replace(",", ".")) for item in [text, *invalid_texts])
        return Quality(share <= max(limits))
    is_code = text.isdigit() or len(text) == 1 or text in TRUE_TEXTS | FALSE_TEXTS
    is_status = is_code and not re.fullmatch(column_names.ERROR_COLUMN, column.name)
    return Quality.VALID if column.is_stated or is_status else Quality.UNKNOWN


def _normalize_value(text: str) -> str:
    """Map "OK" to "ok", and "0.0" and "0 %" to "0"."""
    return re.sub(r"(?<=\d)([.,]0*)?\s?%?$", "", text.lower())
