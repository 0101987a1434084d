"""What the rows above a header state about the table, as opposed to a figure or the export."""

import re
from datetime import tzinfo
from itertools import filterfalse, pairwise

from splitcast.ingest.labels import StatedUnit, parse_unit
from splitcast.ingest.time_zones import mentions_time_zone, parse_time_zone, parse_zone_name
from splitcast.ingest.timestamps import MONTHS
from splitcast.region.manifest import Quantity
from splitcast.region.table import DELIMITERS

MAX_TITLE_LINE_LENGTH = 300
DELIMITER_PATTERN = re.compile(f"[{DELIMITERS}]")
VEHICLES = r"(v[eé]h\w*|kfz|fz|pcu|cars|counts?)"
UNIT_PATTERNS: dict[Quantity, str] = {
    "flow": rf"\b(vph|{VEHICLES}\s?(/|per )\s?\d*\s?(h|hr|hour|std|min\w*|s|sec\w*|d|day|lane"
    r"|interval|period)\b(/\w+| per lane)?|(?!km|mi)[a-z]{2,8}/(?-i:h|hr|hour|[Ss]td)\b)",
    "speed": r"\b(mph|km?ph|kmh|m/s(ec)?|(km|mi|miles|kilomet\w+)\s?(/|per )\s?(h|hr|hour))\b",
    "occupancy": r"\bocc\w*\W*(in )?(%|percent|fraction)",
}
SUBJECTS: dict[Quantity, str] = {
    "flow": r"flows?|volumes?|counts?|rates?|intensity|traffic|vehicles",
    "speed": r"speeds?",
    "occupancy": r"occupanc(y|ies)",
}
ANY_SUBJECT = r"units?|values|data|readings|einheit|werte"
# These describe one figure, and never the rows.
CONSTANT_PATTERN = re.compile(
    r"(?<![a-z])(capacity|(speed)?limit|threshold|design|saturation|a?a[dw]t|dtv)s?(?![a-z])"
)
STATISTIC_PATTERN = re.compile(r"peak|\bmax|\bminimum|percentile|\bv?85|(high|low|busi)est|daily")
UNIT_END = r"""[)\]"]*[\s:=,;|"]*"""
# The second group is set if the number is not the whole cell, as in "2 directions".
FIGURE_PATTERN = re.compile(rf"{UNIT_END}(\d(?:[.,]?\d)*+)([-/:]\w| ?[a-z])?")
EXPORT_PATTERN = re.compile(
    r"export|print|creat|generat|download|updat|modif|issued|retriev|extract|saved|install"
    r"|\b(run|report|query|system|server|current)[ _](date|time|on|at)\b|erstellt|druck|\bstand\b",
    re.IGNORECASE,
)
EXPORT_TIME_PATTERN = re.compile(
    rf"({EXPORT_PATTERN.pattern})[a-z]*([ _/&]+(date|and|at|on|local|time(stamp)?)\b)*([ _]?zone)?"
    rf"|\btime(stamp)? (of )?(\w+ )?({EXPORT_PATTERN.pattern})",
    re.IGNORECASE,
)
ZONE_STATEMENT_PATTERN = re.compile(
    r"\b(?:(?P<name>time[ _]?zone|zeitzone|tz|utc[ _]offset)( is| used)?"
    r"|(?P<extent>time[ _](range|series|period|interval)s?)"
    r"|time(stamp)?s?|zeit(en|angaben)?|(data|counts|flows|volumes|values)(?= in | ?[(\[]))\b",
    re.IGNORECASE,
)
ZONE_MENTION_PATTERN = re.compile(
    r"\b[A-Z]\w+/[A-Z][\w/+-]+|\b(?:UTC|GMT)\b(?: ?[-+\u2212] ?\d[\d:]*)?"
)
# The text after a keyword such as "times" in which a zone is unambiguously that of the rows.
STATEMENT_SCOPE_PATTERN = re.compile(r"^.{0,20}[\w/+:-]*")
MONTH = f"(?:{'|'.join(MONTHS)})[a-z]*"
DATE_PATTERN = re.compile(
    rf"\d{{1,4}}[-/._]\d\d?[-/._]\d{{1,4}}|\b\d\d? {MONTH} \d{{4}}|\b{MONTH} \d\d?, \d{{4}}",
    re.IGNORECASE,
)
CLOCK_PATTERN = re.compile(r"(?<![-+\u2212\d])(?<![-+] )\d\d?:\d\d")
# Numbers that describe the table's extent, and are no value of a quantity.
EXTENT_PATTERN = re.compile(
    rf"{DATE_PATTERN.pattern}|\b\d\d?[- ]{MONTH}[- ]\d{{2,4}}|\b\d\d?:\d\d"
    r"|\b\d{1,3}[- ]?(min(ute)?|sec(ond)?|hour|day|week|lane)s?\b"
)
PLACEHOLDER = "\0"  # replaces a date or an extent


def parse_title_unit(title: str, quantity: Quantity, default_unit: str = "") -> StatedUnit:
    """Return the unit of the rows. It is not understood if it may also be that of a figure.

    That ambiguity is irrelevant for `default_unit`, which the rows have without a statement.
    """
    units = set()
    for line, next_line in pairwise([*title.splitlines(), ""]):
        for match in re.finditer(UNIT_PATTERNS[quantity], line, re.IGNORECASE):
            unit = parse_unit(match[0], quantity)
            is_row_unit = _is_row_unit(match, next_line, quantity)
            if is_row_unit is None and unit.unit != default_unit:
                return StatedUnit(is_understood=False)
            if is_row_unit is not False:
                units.add(unit)
    return StatedUnit(is_understood=False) if len(units) > 1 else next(iter(units), StatedUnit())


def _is_row_unit(match: re.Match[str], next_line: str, quantity: Quantity) -> bool | None:
    """Return True if the unit `match` describes the rows, False if a figure, None if ambiguous."""
    prefix = match.string[: match.start()].lower()
    before = re.split(r"[;,|\t.] ?(?=[a-z])", prefix)[-1]
    rest = EXTENT_PATTERN.sub(PLACEHOLDER, match.string[match.end() :].lower())
    subject, figure = rf"\b({SUBJECTS[quantity]}|{ANY_SUBJECT})\b", FIGURE_PATTERN.match(rest)
    column = len(DELIMITER_PATTERN.findall(prefix))
    cell_below = "".join(DELIMITER_PATTERN.split(next_line)[column : column + 1])
    has_figure_below = re.fullmatch(r"\W*\d[\d.]*\W*", cell_below)
    declaration = rf"(^\W*|[-\u2013:] )((all )?{subject}(?<=s)( are)? in |({subject} )?units?\W+)$"
    if re.search(declaration, before):
        is_column_label = has_figure_below and before.endswith(" in ")
        return None if figure or is_column_label else True
    figures = re.findall(r"(?<!\w)(?<![a-z]-)\d[\d.,]*(?=\s?$)", before)
    is_constant = CONSTANT_PATTERN.search(before)
    if is_constant and has_figure_below:
        return False
    is_statistic = is_constant or STATISTIC_PATTERN.search(before)
    if figure and (is_statistic or not figure[2]):
        figures.append(figure[1])
    is_about_rows = re.search(rf"^\W*$|{subject}", before) and not is_statistic
    year_pattern = r"20\d\d,*" if is_about_rows else r"20[1-4]\d,*"
    if not all(re.fullmatch(year_pattern, item) for item in figures):
        return False
    has_later_figure = re.search(r"^[)\]]?\s?[:=]\s?\w|[:=,;|\t]\s?(?!20\d\d\b)\d", rest) or (
        not is_about_rows and re.search(r"\d", rest)
    )
    if re.search(r"\d\s?$", before) and not re.search(r"\b[a-z]-?\d+\s?$", before):
        return None  # the digits are a figure, unless they number a road such as A40
    return (
        None if figure or figures or is_statistic or has_figure_below or has_later_figure else True
    )


def find_title_quantities(title: str) -> set[Quantity]:
    """Return the quantities that the title names, other than in a constant such as a limit."""
    text = "\n".join(
        line for line in title.lower().splitlines() if not CONSTANT_PATTERN.search(line)
    )
    return {name for name, pattern in SUBJECTS.items() if re.search(rf"\b({pattern})\b", text)}


def parse_title_statements(title: str, has_date: bool) -> set[object]:
    """Return the units, the zone and perhaps the dates of a title, for a comparison."""
    statements: set[object] = {parse_title_unit(title, quantity) for quantity in UNIT_PATTERNS}
    statements.update(find_title_dates(title) if has_date else ())
    try:
        statements.add(parse_title_time_zone(title, ""))
    except ValueError as error:
        statements.add(str(error))
    return statements - {None, StatedUnit()}


def parse_title_time_zone(title: str, default_name: str) -> tzinfo | None:
    """Return the zone of the rows. That of the export, as in "printed 10:00 UTC", is not theirs.

    Raises ValueError(text) for a zone that is not unique, or that may describe something else.
    """
    zones: set[tzinfo | None] = set()
    mentioned: set[tzinfo | None] = set()
    for line in title.splitlines():
        matches = ZONE_STATEMENT_PATTERN.finditer(line)
        if match := next((item for item in matches if item["name"]), None):
            text = re.split(r'[;|\t"]|,(?! )', line[match.end() :].lstrip(' :=,;|\t"'))[0]
            # The name may also precede the keyword: "in the UTC time zone".
            before = re.split(rf"[{DELIMITERS}]|{CLOCK_PATTERN.pattern}.*", line[: match.start()])
            if re.search(r"\w", text):
                zone, is_adjacent = parse_zone_name(text), True
            else:
                zone = parse_time_zone(before[-1])
                is_adjacent = not re.search(r"\w", ZONE_MENTION_PATTERN.split(before[-1])[-1])
            (zones if is_adjacent and not _is_export_time(match) else mentioned).add(zone)
            continue
        for part in re.split(r"[;.,] (?=[A-Za-z])", DATE_PATTERN.sub(PLACEHOLDER, line)):
            clause = ZONE_MENTION_PATTERN.sub(_remove_export_zone, part)
            has_instant = CLOCK_PATTERN.search(clause) or (
                PLACEHOLDER in clause and EXPORT_PATTERN.search(clause)
            )
            for match in filterfalse(_is_export_time, ZONE_STATEMENT_PATTERN.finditer(clause)):
                text = CLOCK_PATTERN.split(clause[match.end() :])[0]
                is_export_note = text.startswith(" (") and EXPORT_PATTERN.match(text, 2)
                scope = STATEMENT_SCOPE_PATTERN.findall(text)[0]
                is_adjacent = mentions_time_zone(scope) and not is_export_note
                is_single_time = has_instant and match[0].lower() in ("time", "timestamp", "zeit")
                zone = parse_time_zone(text)
                (zones if is_adjacent and not is_single_time else mentioned).add(zone)
            for text in ZONE_MENTION_PATTERN.findall(clause):
                is_whole = re.fullmatch(r"(zone)?\W*", clause.replace(text, ""), re.IGNORECASE)
                (zones if is_whole else mentioned).add(parse_time_zone(text))
    zones.discard(None)
    doubtful = set() if zones else {str(zone) for zone in mentioned if zone} - {default_name}
    if len(zones) > 1 or doubtful:
        raise ValueError(" and ".join(sorted(doubtful or map(str, zones))))
    return next(iter(zones), None)


def _remove_export_zone(mention: re.Match[str]) -> str:
    """Return "" if the zone `mention` is attached to the single time of an export, else itself."""
    before, after = mention.string[: mention.start()], mention.string[mention.end() :]
    if ZONE_STATEMENT_PATTERN.match(after.lstrip()):  # "UTC timestamps"
        return mention[0]
    text = before + after
    clock_count, date_count = (
        len(re.findall(r"\d(?::\d\d)+(?:\+\d\d:\d\d)?", text)),
        text.count(PLACEHOLDER),
    )
    phrases = list(EXPORT_TIME_PATTERN.finditer(before))
    if not phrases or max(clock_count, date_count) != 1:
        return mention[0]
    phrase, rest = phrases[-1][0].lower(), before[phrases[-1].end() :].lower()
    is_label = re.search(r"time|\bdate|(ed| at| on)$", phrase)
    follows_clock = re.search(r"\d:\d\d[\d.]*( ?[ap]m| uhr)?\W*$", rest)
    return "" if follows_clock or (is_label and re.fullmatch(r"\w*\W*", rest)) else mention[0]


def _is_export_time(keyword: re.Match[str]) -> bool:
    """Return whether `keyword` is a part of a phrase such as "print time" or "time of export"."""
    phrases = () if keyword["extent"] else EXPORT_TIME_PATTERN.finditer(keyword.string)
    return any(phrase.start() <= keyword.start() < phrase.end() for phrase in phrases)


def find_title_dates(title: str) -> set[str]:
    """Return the dates of the title, other than those of its export."""
    dates = set()
    for line in title.splitlines():
        pairs = zip(DATE_PATTERN.split(line), DATE_PATTERN.findall(line), strict=False)
        dates |= {
            date
            for before, date in pairs
            if not EXPORT_PATTERN.search(before) or re.search(r"\b(for|of) $", before)
        }
    return dates
