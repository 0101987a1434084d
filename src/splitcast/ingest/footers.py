"""The zones and units in a line that no header follows, such as a footer.

They never apply, and count as mentions (titles.py). Such lines are often summaries or credits, so a
unit that belongs to a figure and a zone that belongs to a clock time are ignored.
"""

import re

from splitcast.ingest import titles
from splitcast.ingest.time_zones import ABBREVIATION
from splitcast.ingest.title_quantities import HEADING_PATTERN, find_later_quantity
from splitcast.ingest.title_zones import STATEMENT_PATTERN, find_title_zones
from splitcast.region.manifest import Quantity

TIME_SUBJECT_PATTERN = re.compile(
    r"\b(times|time ?stamps?|time ?zone|tz|(uhr)?zeit(en|zone|angaben))\b|^time:"
    r"|\b(heures|horas|tijden) [ei]n\b|^heure (tu|utc)\b|fuseau horaire|zona horaria|tijdzone"
    # "Recorded in UTC", "Time (UTC)" and "UTC time"
    r"|^(?!.*(generat|print|creat)ed in)"
    rf"\D*(\b([ei]n|as|are|is) |\btime \()(?-i:(?=[A-Z]{{3}}))(utc|gmt|{ABBREVIATION})"
    r"(?! ?[a-z])|^\W*(utc|gmt) time\W*$",
    re.IGNORECASE,
)
UNIT_NOTE_PATTERN = re.compile(rf"{titles.UNIT_KEY}[^\s\d,;|]+[\s,;|]*", re.IGNORECASE)
# Unlike "updated once per hour", these can only be a unit.
EXPLICIT_UNIT_PATTERN = re.compile(
    rf"(?<![\w/.])(?:(?:[^\W\d]+\.?|1) ?/ ?\w|(?!counts? per)(?:{titles.UNIT})(?![a-z]))"
    rf"|\b(?:{titles.SUBJECT}|values|figures){titles.PREDICATE} (?:are|as) (?:per|hourly)\b",
    re.IGNORECASE,
)
FIGURE_PATTERN = re.compile(
    r"\b(?:wind|summary|bins?|class(?:es)?|distribution|multiply|divide|convert)\b"
    r"|(?:/|per )(?:d|day|24 ?h)\b"
    rf"|^(?!average|avg|mean|total)(?:speed )?{titles.FIGURE_NAME}"
    rf"|(?<![\w.]){titles.NUMBER}[ ,]?(?![(\[]|in ){titles.ANY_UNIT}"
    rf"|{titles.ANY_UNIT}(?: -| is| was)?{titles.SEPARATOR}{titles.NUMBER}"
    rf"|{titles.NUMBER_CELL_PATTERN.pattern}",
    re.IGNORECASE,
)
# Whatever else the line has, this start is about the rows.
DECLARATION_PATTERN = re.compile(
    rf"(?:alle? )?(?:{titles.SUBJECT}|values|figures|werte|angaben){titles.PREDICATE} in "
    rf"{titles.ANY_UNIT}(?!{titles.SEPARATOR}\d[\d.]*(?:,|$)|: \d[\d.]* \(|.* in the summary)",
    re.IGNORECASE,
)
NEGATION_PATTERN = re.compile(r"(?:,|: | - | \()(?:no|false|off)\)?$", re.IGNORECASE)
PREPOSITION_PATTERN = re.compile(rf"\b(?:[ei]n|as|are) {titles.ANY_UNIT}", re.IGNORECASE)


def find_footer_zones(line: str, local_zone_name: str) -> list[str]:
    stated, mentions = find_title_zones(line, local_zone_name)
    is_about_rows = stated or TIME_SUBJECT_PATTERN.search(line)
    if mentions and not is_about_rows:  # a statement that may be negated is not in `stated`
        is_about_rows = STATEMENT_PATTERN.search("".join(titles.split_title_lines(line)))
    return list(mentions) if is_about_rows else []


def find_footer_units(line: str, next_line: str) -> list[titles.TitleUnit]:
    """`next_line` is empty if it is a reading or is unknown."""
    units = titles.find_title_units(line, allows_labels=False)
    if UNIT_NOTE_PATTERN.fullmatch(line):
        return [item._replace(is_statement=True) for item in units]
    if units and _may_describe_rows(units[0].line, next_line):
        return units
    return [item for item in units if item.is_statement]


def find_footer_quantity(line: str, next_line: str, quantity: Quantity) -> Quantity | None:
    """Return another quantity that `line` states in a single cell that heads no summary."""
    text = "".join(titles.split_title_lines(line))
    is_heading = HEADING_PATTERN.match(text) or re.match(
        "(?i)(all )?(values|speeds) (are|in) ", text
    )
    if "," in text or _has_number_cell(next_line):
        return None
    if not (is_heading or any(item.is_statement for item in titles.find_title_units(text))):
        return None
    return find_later_quantity(text, quantity)


def _has_number_cell(line: str) -> bool:
    text = titles.EXTENT_PATTERN.sub("", "".join(titles.split_title_lines(line)))
    return bool(titles.NUMBER_CELL_PATTERN.search(text))


def _may_describe_rows(line: str, next_line: str) -> bool:
    """Return whether `line` has a unit, and is neither a figure nor the heading of a summary."""
    if DECLARATION_PATTERN.match(line) and not NEGATION_PATTERN.search(line):
        return True
    is_scaled = titles.find_scaled_text(line)
    if not is_scaled and (
        not EXPLICIT_UNIT_PATTERN.search(line)
        or NEGATION_PATTERN.search(line)
        or FIGURE_PATTERN.search(titles.EXTENT_PATTERN.sub("", line))
    ):
        return False
    is_sentence = bool(PREPOSITION_PATTERN.search(line))
    if _has_number_cell(next_line):
        return is_sentence and bool(re.match(titles.SUBJECT, line, re.IGNORECASE))
    return is_sentence or all(map(EXPLICIT_UNIT_PATTERN.search, line.split(","))) or "," not in line
