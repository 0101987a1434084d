"""The date that a title gives to a daily table without a date column."""

import re
from collections.abc import Iterator

from splitcast.ingest.titles import DATE
from splitcast.region.table import DELIMITERS

DATE_PATTERN = re.compile(DATE, re.IGNORECASE)
EXPORT_PATTERN = re.compile(
    r"export|print|creat|generat|download|updat|modif|issued|retriev|extract|saved|install"
    r"|\b(run|report|query|system|server|current)[ _](date|time|on|at)\b|erstellt|druck|\bstand\b",
    re.IGNORECASE,
)
MAX_LABEL_WORD_COUNT = 8
# This matches the label of a date: the lower-case words of the last cell before it.
OTHER_EVENT_PATTERN = re.compile(
    r"\b(?:(?:(?:re)?calibrated|serviced|inspected|approved|checked|reviewed|published|opened"
    r"|commissioned|repaired|replaced|revised|certified|configured|processed|submitted|uploaded"
    r"|sent|built|written|kalibriert|geprüft|gewartet)(?: by(?: \w+){1,2})?"
    r"|calibration|maintenance|inspection|service|repair|firmware|version|revision|rev|release"
    r"|expir\w+|due|invoice|order|approval|publication|delivery|since|valid (?:until|to|from)"
    r"|kalibrierung|wartung|inbetriebnahme|seit)(?: (?:on|at|am|date))?$"
)


def find_title_dates(title: str) -> set[str]:
    """Return the dates of the title, other than those of its export."""
    return {date for _, date in _iterate_dates(title)}


def find_table_date(title: str) -> str | None:
    """Return the only date of the title, unless its label names another event than the count."""
    pairs = list(_iterate_dates(title))
    if len({date for _, date in pairs}) != 1:
        return None
    return next((date for label, date in pairs if not OTHER_EVENT_PATTERN.search(label)), None)


def _iterate_dates(title: str) -> Iterator[tuple[str, str]]:
    """Yield the label and the text of each date that is not that of the export."""
    for line in title.splitlines():
        for before, date in zip(DATE_PATTERN.split(line), DATE_PATTERN.findall(line), strict=False):
            if not EXPORT_PATTERN.search(before) or re.search(r"\b(for|of) $", before):
                cell = re.split(f"[{DELIMITERS}]", before.rstrip(f'{DELIMITERS}" '))[-1]
                words = re.findall(r"[^\W\d_]+", cell.lower())
                yield " ".join(words[-MAX_LABEL_WORD_COUNT:]), date
