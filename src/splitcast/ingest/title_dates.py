"""The date that a title gives to a daily table without a date column."""

import re
from collections.abc import Iterator
from itertools import pairwise

from splitcast.ingest.titles import DATE, MAX_STATEMENT_LINE_LENGTH
from splitcast.region.table import DELIMITERS

DATE_PATTERN = re.compile(DATE, re.IGNORECASE)
EXPORT_PATTERN = re.compile(
    r"export|print|creat|generat|download|updat|modif|issued|retriev|extract|saved|install"
    r"|\b(run|report|query|system|server|current)[ _](date|time|on|at)\b|erstellt|druck|\bstand\b",
    re.IGNORECASE,
)
MAX_LABEL_WORD_COUNT = 8
COUNT_WORD = r"(?:counts?|survey|data|(?:count|survey|record|measur|collect)ed)"
# This matches the label of a date: the lower-case words of the cell that names it.
OTHER_EVENT_PATTERN = re.compile(
    r"\b(?:(?:(?:re|ge)?[ck]alibr\w+|serviced|inspected|approved|checked|reviewed|published|opened"
    r"|commissioned|repaired|replaced|revised|certified|configured|processed|submitted|uploaded"
    r"|exported|printed|created|generated|downloaded|updated|installed"
    r"|tested|verified|validated|audited|changed|sent|built|written|geprüft|gewartet)"
    rf"(?: by(?: \w+){{0,2}}| (?:by|in|at|with)(?: (?!{COUNT_WORD}\b)\w+){{1,4}})?"
    r"|maintenance|inspection|service|repair|firmware|version|revision|rev|release"
    r"|expir\w+|due|invoice|order|approval|publication|delivery|since|valid (?:until|to|from)"
    r"|export|installation|creation|download|erstellt"
    r"|wartung|inbetriebnahme|seit)(?: was)?(?: (?:on|op|at|am|date|v))?$"
)
DATE_KEY_PATTERN = re.compile(
    rf"dat(?:e|um)|day|tag|zähl|\b(?:{COUNT_WORD}|period|from|start)(?: on)?$"
)
WEEKDAY_PATTERN = re.compile(
    r"\b(?:(?:mon|tues?|wed(?:nes)?|thu(?:rs?)?|fri|sat(?:ur)?|sun)(?:day)?|mo|di|mi|do|fr|sa|so"
    r"|(?:mon|diens|donners|frei|sams|sonn)tag|mittwoch)\W{0,3}$",
    re.IGNORECASE,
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
    for above, line in pairwise(["", *title.splitlines()]):
        above = above[:MAX_STATEMENT_LINE_LENGTH]
        for before, date in zip(DATE_PATTERN.split(line), DATE_PATTERN.findall(line), strict=False):
            if not EXPORT_PATTERN.search(before) or re.search(r"\b(for|of) $", before):
                yield _find_label(before, above), date


def _find_label(before: str, above: str) -> str:
    """Return the words of the cell `before` a date, or of the cell `above` it in a table's row."""
    cells, labels = (re.split(f"[{DELIMITERS}]", text) for text in (before, above))
    text = WEEKDAY_PATTERN.sub("", before).rstrip(f'{DELIMITERS}" ')
    label = _join_words(re.split(f"[{DELIMITERS}]", text)[-1])
    is_own_cell = not _join_words(cells[-1]) and not DATE_KEY_PATTERN.search(label)
    is_labeled_above = len(cells) > 1 or above.rstrip(f'{DELIMITERS}" ').endswith(":")
    if is_own_cell and is_labeled_above and len(labels) >= len(cells):
        upper_label = _join_words(labels[len(cells) - 1])
        if OTHER_EVENT_PATTERN.search(upper_label):
            return upper_label
    return label


def _join_words(cell: str) -> str:
    return " ".join(re.findall(r"[^\W\d_]+", cell.lower())[-MAX_LABEL_WORD_COUNT:])
