"""What the rows above a header state about the table, as opposed to a figure or the export."""

import re
from datetime import tzinfo
from itertools import pairwise

from splitcast.ingest.labels import StatedUnit, parse_unit
from splitcast.ingest.time_zones import parse_time_zone, parse_zone_name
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
CONSTANT_PATTERN = re.compile(r"capacity|limit|threshold|design|saturation|\ba?a[dw]t\b|\bdtv\b")
STATISTIC_PATTERN = re.compile(r"peak|\bmax|\bminimum|percentile|\bv?85|(high|low|busi)est|daily")
UNIT_END = r"""[)\]"]*[\s:=,;|"]*"""
FIGURE = r"\d[\d.,]*+(?<!\.\d{4})(?![-/:]\d|\s?(min|" + "|".join(MONTHS) + "))"
EXPORT_PATTERN = re.compile(
    r"export|print|creat|generat|download|updat|modif|issued|retriev|extract|saved|install"
    r"|\b(run|report|query|system|server|current)[ _](date|time|on|at)\b|erstellt|druck|\bstand\b",
    re.IGNORECASE,
)
ZONE_STATEMENT_PATTERN = re.compile(
    r"\b(?:(?P<name>time[ _]?zone|zeitzone|tz|utc[ _]offset)( is| used)?"
    r"|time(stamp)?s?|zeit(en|angaben)?|(data|counts|flows|volumes|values)(?= in | ?[(\[]))\b",
    re.IGNORECASE,
)
ZONE_MENTION_PATTERN = re.compile(
    r"\b[A-Z]\w+/[A-Z][\w/+-]+|\b(?:UTC|GMT)\b(?: ?[-+\u2212] ?\d[\d:]*|(?! [A-Za-z]{3}))"
)
MONTH = f"(?:{'|'.join(MONTHS)})[a-z]*"
DATE_PATTERN = re.compile(
    rf"\d{{1,4}}[-/._]\d\d?[-/._]\d{{1,4}}|\b\d\d? {MONTH} \d{{4}}|\b{MONTH} \d\d?, \d{{4}}",
    re.IGNORECASE,
)
CLOCK_PATTERN = re.compile(r"(?<![-+\u2212\d])(?<![-+] )\d\d?:\d\d")


def parse_title_unit(title: str, quantity: Quantity) -> StatedUnit:
    """Return the unit of the rows. It is not understood if it may also be that of a figure."""
    units = set()
    for line, next_line in pairwise([*title.splitlines(), ""]):
        for match in re.finditer(UNIT_PATTERNS[quantity], line, re.IGNORECASE):
            before = re.split(r"[;,|\t.] ?(?=[a-z])", line[: match.start()].lower())[-1]
            figures = re.findall(r"\d[\d.,]*(?=\s?$)", before)
            if figure := re.match(f"{UNIT_END}({FIGURE})", line[match.end() :].lower()):
                figures.append(figure[1])
            is_statistic = STATISTIC_PATTERN.search(before)
            subject = rf"^\W*$|\b({SUBJECTS[quantity]}|{ANY_SUBJECT})\b"
            is_about_rows = re.search(subject, before) and not is_statistic
            may_be_year = all(re.fullmatch(r"20\d\d,*", item) for item in figures)
            if CONSTANT_PATTERN.search(before) or (figures and not (may_be_year and is_about_rows)):
                continue
            column = len(DELIMITER_PATTERN.findall(line[: match.start()]))
            cell_below = "".join(DELIMITER_PATTERN.split(next_line)[column : column + 1])
            has_figure_below = re.fullmatch(r"\W*\d[\d.]*\W*", cell_below)
            rest = DATE_PATTERN.sub("", line[match.end() :])
            has_later_figure = re.search(
                r"^[)\]]?\s?[:=]\s?\w|[:=,;|\t]\s?(?!20\d\d\b)\d", rest
            ) or (not is_about_rows and re.search(r"\d", rest))
            if figures or is_statistic or has_figure_below or has_later_figure:
                return StatedUnit(is_understood=False)
            units.add(parse_unit(match[0], quantity))
    return StatedUnit(is_understood=False) if len(units) > 1 else next(iter(units), StatedUnit())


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
            if not EXPORT_PATTERN.search(re.split(r"[;,|\t\d]", line[: match.end()])[-1]):
                text = line[match.end() :].lstrip(' :=,;|\t"')
                zones.add(parse_zone_name(re.split(r'[;|\t"]|,(?! )', text)[0]))
            continue
        for clause in re.split(r"[;.,] (?=[A-Za-z])", DATE_PATTERN.sub("", line)):
            if EXPORT_PATTERN.search(clause):
                continue
            match = ZONE_STATEMENT_PATTERN.search(clause)
            if match and not CLOCK_PATTERN.search(clause):
                zones.add(parse_time_zone(clause[match.end() :]))
            for text in ZONE_MENTION_PATTERN.findall(clause):
                is_whole = re.fullmatch(r"(zone)?\W*", clause.replace(text, ""), re.IGNORECASE)
                (zones if is_whole else mentioned).add(parse_time_zone(text))
    zones.discard(None)
    doubtful = set() if zones else {str(zone) for zone in mentioned if zone} - {default_name}
    if len(zones) > 1 or doubtful:
        raise ValueError(" and ".join(sorted(doubtful or map(str, zones))))
    return next(iter(zones), None)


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
