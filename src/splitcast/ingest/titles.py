"""What the rows above a header state about the table's units.

A unit applies to the rows only in a few exact forms, and is ignored only as that of a named figure.
Any other occurrence is a mention, which refuses the input if it would change a reading. So a word
that a form lacks causes an error. Only a unit in an unknown spelling is missed
(journal/title-statements.md).
"""

import re
from itertools import pairwise
from typing import NamedTuple

from splitcast.ingest.cells import quote_text
from splitcast.ingest.labels import StatedUnit, parse_unit
from splitcast.ingest.source import format_option
from splitcast.ingest.timestamps import MONTHS
from splitcast.region.manifest import Quantity
from splitcast.region.table import DELIMITERS

# These patterns match the lines of split_title_lines, in which each delimiter is a comma.
MAX_STATEMENT_LINE_LENGTH = 300  # a longer line has only mentions
CELL_START = r"(?:^|(?<=,)|(?<=\. )|(?<=^note: )|(?<=^notes: ))"
SENTENCE_START = rf"(?:{CELL_START}|(?<= - ))"
NEGATIVE_ANSWER = r"(?:no|false|off|nein|non|nee)"
CELL_END = rf"(?=\.?$|,(?!{NEGATIVE_ANSWER}$)|\. | - (?!{NEGATIVE_ANSWER}$))"
# Some of these have other meanings, such as north, so they only keep a statement from applying.
NEGATIVE_ANSWER_PATTERN = re.compile(
    rf"{NEGATIVE_ANSWER}|n|0|disabled|inactive|un(?:checked|set|used)|falsch|aus|deaktiviert|faux"
    r"|falso|onwaar|ne[ij]|nie|não|not (?:set|selected|checked|used|applied|enabled)",
    re.IGNORECASE,
)
SEPARATOR = r"(?: ?[:=][ ,]?|[ ,])"
PREDICATE = r"(?: are| is)?(?: ?(?:given|shown|expressed|exported|reported))?"
MONTH = f"(?:{'|'.join(MONTHS)})[a-z]{{0,6}}"
DATE = (
    rf"\d{{1,4}}[-/._]\d\d?[-/._]\d{{1,4}}|\b\d\d?[- ]{MONTH}[- ]\d{{4}}|\b{MONTH} \d\d?, ?\d{{4}}"
)
ROAD_TYPE = (
    r"(?-i:(?=[A-Z]))(?:street|st|road|rd|avenue|ave|highway|hwy|boulevard|blvd|lane|way|drive"
    r"|bridge|tunnel|freeway|motorway|parkway|bypass)"
)
ROAD_NUMBER = r"(?-i:(?:[ABDEMN]|(?:I|US|SR)-)\d{1,4})"
LOCATION = (
    r"(?:(?:(?!(?:see|not?|for|to|from|peak|max\w*|design|limit)\b)(?-i:[A-Z])[\w']{0,20} ){1,3}"
    rf"{ROAD_TYPE}|{ROAD_NUMBER})"
    r"(?: (?:north|south|east|west)bound)?"
)

PER = r" ?(?:/|per ) ?"
HOUR = r"hr|hour|std|stunde|uur|heure"
AMBIGUOUS_HOUR = r"[ut]|h?ora|godz|hod|tim(?:me)?"  # a unit only after "km/" or "vehicles/"
DATE_WORD = r"(?:date|datum|day|tag|jour|dag)"
UNITS: dict[Quantity, str] = {
    "speed": rf"mph|km?ph|kmh|m/s(?:ec)?|(?:km|mi|miles|kilomet[ers]+){PER}(?:h|hr|hour)",
    "occupancy": r"occ[a-z]{0,8}\W{0,3}(?:in )?(?:%|percent|fraction)",
    "flow": rf"vph|(?:v[eé]h\w{{0,8}}|kfz|fzg?|mvt|pcu|cars|counts?){PER}\d{{0,4}} ?"
    r"(?:h|hr|hour|std|min(?:s|ut\w\w?)?|s|sec[onds]*|d|day|lane|interval|period)"
    r"(?:/\w+| per lane)?",
}
# Spellings that are never applied.
UNIT_HINTS: dict[Quantity, str] = {
    "speed": r"m\.p\.h|(?:f(?:ee)?t|cm) ?/ ?s(?:ec)?|units?\W\W?(?:english|us customary)"
    rf"|(?:knots|imperial)(?! (?:{ROAD_TYPE}|county|valley)\b)"
    r"|(?:miles?|feet|met[ers]{2,3})(?: per | an? |/)(?:hour|sec[ond]*)",
    "occupancy": r"(?:occ|belegung)[^%\d]{0,30}?(?:%|‰|per ?cent[ages]*|pct|fractions?)",
    "flow": r"vp[hmd](?:pl)?|veh\W{0,2}hr?"
    rf"|(?:(?!(?:{DATE_WORD}|mm) ?/)[a-z]{{1,12}}\.?|(?<!\w)[1#]) ?/ ?(?:(?-i:h)|{HOUR})"
    r"|(?:v[eé][hií]\w{0,6}|voz|voertuigen|mvt|vtg|ktj|kjt|ajon|poj|fordon)"
    rf"\.? ?/ ?(?:{AMBIGUOUS_HOUR})"
    r"|(?<=[(\[])(?-i:h)-1(?=[)\]])|^(?:d[ée]bits? horaires?|stundenwerte|uurintensiteit(?:en)?"
    r"|intensidad(?:es)? horarias?)(?=$| - \D)"
    r"|(?-i:(?:[A-Z]{2,4}|[A-Z][a-z][a-z])/H)(?! (?:st|av))|(?:v[eé]h|kfz|fz|fahrzeug)"
    r"\w{0,8} ?(?:/|per |pro |por ) ?"
    r"(?:\d{1,4}[- ]?\w*|hrs|h?oras?|hours|heures|min\w*|se[ckg](?:[ou]nd\w*)?|stunden|tag)"
    r"|(?:per|pro|je|par|vehicles an|to (?:an|one)) (?:hour|hr|stunde|uur|heure|minute)"
    r"|hourly (?:traffic )?(?:flow|rate|volume|count|equivalent)s?|(?:are|as) hourly",
}
MENTION_PATTERN = re.compile(
    "|".join(rf"(?<![a-z])(?P<{name}>{UNITS[name]}|{UNIT_HINTS[name]})(?![a-z])" for name in UNITS),
    re.IGNORECASE,
)
SUBJECTS: dict[Quantity, str] = {
    "flow": r"flow rates?|flows?|volumes?|counts?|intensity",
    "speed": r"speeds?(?! limit)|geschwindigkeit",
    "occupancy": r"occupancy|occupancies",
}
SUBJECT = rf"(?:traffic |vehicle )?(?:{'|'.join(SUBJECTS.values())})"
UNIT = rf"[(\[]?(?:{'|'.join(UNITS.values())})[)\]]?"
STATEMENT_PATTERN = re.compile(
    # "Flows in veh/h"
    rf"(?:{SENTENCE_START}(?P<sentence>(?:all )?{SUBJECT}(?<=s)(?:{PREDICATE} in| are) )"
    # "Speed unit: mph"
    rf"|{CELL_START}(?:(?P<key>{SUBJECT} units?{SEPARATOR})"
    # "Unit: mph", "Values in mph", "Speed (mph)" and "mph", which must begin their line
    rf"|(?P<generic>(?:units?|einheit){SEPARATOR}|(?:alle? )?(?:values|data|werte){PREDICATE} in )"
    rf"|{SUBJECT}(?: in |{SEPARATOR})?|))(?P<unit>{UNIT}){CELL_END}",
    re.IGNORECASE,
)
MINUTES_PATTERN = re.compile(r"(?i)^(?:v[eé]h|kfz|fz|fahrzeug)\D*(\d+)[- ]?(?:min\w*|mn)$")
HOURLY_PATTERN = re.compile(
    rf"(?!pcu)1?\D*(?:(?:/ ?|\b(?:pro|je|par|por) )(?:h|{HOUR}|{AMBIGUOUS_HOUR})|h-1)$"
    r"|\w+ horai?r|stunden|uur",
    re.IGNORECASE,
)
KILOMETERS_PATTERN = re.compile(rf"(?<![a-z])km ?/ ?(?:{HOUR}|{AMBIGUOUS_HOUR})\b", re.IGNORECASE)
UNIT_KEY = r"(?:(?:flow |volume )?unit[sàé]?|einheit|eenheid|unidade?|enhe[dt]|jednos?tka)\W{1,3}"
# Whatever follows these keys is a unit, also in a spelling that no list has.
UNKNOWN_UNIT_PATTERN = re.compile(
    r"^(?:speed units?\W{1,3}(?!metric|si\b|k\W?[mp]|kilom|n/?a\b|none|default)"
    r"(?P<speed>[a-z./]{1,20})"
    rf"|{UNIT_KEY}"
    r"(?P<flow>[^\W\d]{2,20}\.? ?/ ?(?!int|per|dir|road|site|bin|out|van|bus|ped|bike|hgv|lkw)"
    r"(?-i:[a-z]{1,4}|H)\.?))$",
    re.IGNORECASE,
)
CONJUNCTION_PATTERN = re.compile(rf"({UNIT}) and ", re.IGNORECASE)
WORD_GAP_PATTERN = re.compile(r"_|-(?=per-)|(?<=-per)-|(?<=[A-Za-z][a-z]{2})(?=[A-Z])")
ANY_UNIT = rf"[(\[]?(?:{'|'.join([*UNITS.values(), *UNIT_HINTS.values()])})(?![a-z])[)\]]?"
DECADES = r"(?:ten|hundred|thousand)(?:th)?s"
FACTOR = r"(?:[x*/\u00d7]|(?:multiplied|divided) by) ?10+\b"
# "0.1 km/h" and "km/h x 10"
MULTIPLIER_PATTERN = re.compile(
    rf"(?:(?<![\w.])(?:0[.,]0?1|1/100?|10+ ?[x*\u00d7])|{DECADES} of(?: a)?) ?{ANY_UNIT}"
    rf"|{ANY_UNIT} ?\(?{FACTOR}",
    re.IGNORECASE,
)
PRECISION_PATTERN = re.compile(
    r"(?:rounded to|accurate to|nearest|(?:resolution|accuracy|precision)(?: of| is)?)[^\w.]{1,6}0",
    re.IGNORECASE,
)
# "Counts in hundreds" and "Speed x 10"
SCALED_SUBJECT_PATTERN = re.compile(
    rf"\b(?:(?P<speed>{SUBJECTS['speed']})|(?P<occupancy>{SUBJECTS['occupancy']})"
    rf"|(?P<flow>{SUBJECTS['flow']}|values)){PREDICATE} ?[(\[]?"
    rf"(?:(?:in )?(?:{DECADES}(?: of)?|10+(?= veh))(?: veh\w*)?|{FACTOR})[)\]]?{CELL_END}",
    re.IGNORECASE,
)
NUMBER = r"(?!20[1-4]\d\b)\d{1,6}(?:[.,]\d{1,3})?"  # which is no year
FIGURE_NAME = (
    r"\b(?:capacity|(?:speed)?limit|posted|threshold|a?a[dw]t|dtv|peak|max|maximum|minimum|mean"
    r"|average|avg|median|percentile|85th %ile|v85|total|design|saturation"
    r"|[ck]apa[cz]i\w{2,4}|spitsuur|drukste uur|maxima\w{0,2}|gemiddelde?|totaal)"
    r"(?: (?:hour|daily|traffic|flow|volume|speed|rate)){0,3}"
)
FIGURE_LABEL_PATTERN = re.compile(rf"{FIGURE_NAME} ?{ANY_UNIT}", re.IGNORECASE)
FIGURE_PATTERN = re.compile(
    rf"{FIGURE_NAME}"
    # "Capacity (veh/h),1800", "Capacity: 1800 veh/h" and "30 mph zone"
    rf"(?: ?{ANY_UNIT}{SEPARATOR}{NUMBER}(?=,|\.?$)|(?: -)?{SEPARATOR}{NUMBER}[ ,]?{ANY_UNIT})"
    rf"|(?<!\d)\d{{1,3}} ?{ANY_UNIT} (?:zone|(?:speed )?limit)\b",
    re.IGNORECASE,
)
NUMBER_CELL_PATTERN = re.compile(r"(^|,|: )[\d.]+(,|$)")
# Numbers that describe the table's extent, and are no value of a quantity.
EXTENT_PATTERN = re.compile(
    rf"{DATE}|\b{MONTH} \d{{4}}|\b\d\d?:\d\d(?::\d\d)?"
    rf"|\b(?:site|station|detector|lanes?)(?: id| no)?{SEPARATOR}\d+"
    r"|\b\d{1,3}[- ]?(?:min(?:ute)?|sec(?:ond)?|hour|day|week|lane)s?\b",
    re.IGNORECASE,
)


class TitleUnit(NamedTuple):
    quantity: Quantity
    unit: StatedUnit
    is_statement: bool  # False for a mention
    line: str
    is_negated: bool = False  # a statement that may be switched off, and so does not apply


def split_title_lines(title: str) -> list[str]:
    """Return the lines that are not empty, without quotes, empty cells and repeated spaces."""
    lines = []
    for line in title.replace('"', "").replace("\u2013", "-").replace("\u2212", "-").splitlines():
        cells = (" ".join(cell.split()) for cell in re.split(f"[{DELIMITERS}]", line))
        line = ",".join(filter(None, cells)).lstrip("#* \ufeff")
        lines.append(line[1:-1] if re.fullmatch(r"\([^()]*\)", line) else line)
    return list(filter(None, lines))


def find_title_units(title: str, allows_labels: bool = True) -> list[TitleUnit]:
    """Return each unit of the title that is not that of a figure.

    Without `allows_labels`, "Speed (mph)" is no statement, since it may head a summary.
    """
    units = []
    lines = split_title_lines(title)
    texts = [_remove_figures(*pair) for pair in pairwise([*lines, ""])]
    for line, (text, next_text) in zip(lines, pairwise([*texts, ""]), strict=True):
        text = CONJUNCTION_PATTERN.sub(r"\1,", WORD_GAP_PATTERN.sub(" ", text))
        spans = _find_statement_spans(text, next_text[:MAX_STATEMENT_LINE_LENGTH], allows_labels)
        scaled_text = find_scaled_text(text)
        for match in MENTION_PATTERN.finditer(text):
            quantity = next(name for name in UNITS if match[name])
            negations = [spans[key] for key in spans if key[0] <= match.start() < key[1]]
            label = MINUTES_PATTERN.sub(r"veh/\1 min", match[0])
            is_hourly = quantity == "flow" and HOURLY_PATTERN.match(label)
            unit = parse_unit("veh/h" if is_hourly else label, quantity)
            unit = (
                unit
                if unit.unit and match[0] not in scaled_text
                else StatedUnit(is_understood=False)
            )
            units.append(TitleUnit(quantity, unit, bool(negations), line, any(negations)))
        for match in SCALED_SUBJECT_PATTERN.finditer(scaled_text):
            quantity = next(name for name in UNITS if match[name])
            units.append(TitleUnit(quantity, StatedUnit(is_understood=False), False, line))
        if (unknown := UNKNOWN_UNIT_PATTERN.match(text)) and not MENTION_PATTERN.search(text):
            quantity = "speed" if unknown["speed"] else "flow"
            units.append(TitleUnit(quantity, StatedUnit(is_understood=False), False, line))
    return units


def find_scaled_text(line: str) -> str:
    """Return the units and quantities of `line` that have a factor, joined by commas."""
    patterns, line = (MULTIPLIER_PATTERN, SCALED_SUBJECT_PATTERN), line[:MAX_STATEMENT_LINE_LENGTH]
    line = PRECISION_PATTERN.sub("precision", line)
    return ",".join(match[0] for pattern in patterns for match in pattern.finditer(line))


def is_negated(statement: re.Match[str], next_line: str) -> bool:
    """Return whether a negative answer follows `statement`, or is below it in a table's row."""
    line, below = statement.string, next_line.split(",")
    answers = re.findall(r"^(?:,| - )([^,]+)", line[statement.end() :])
    if re.search("[,:=]", statement[0]):  # a key with its value, so "N" is a direction
        answers = [answer for answer in answers if len(answer) > 1]
    elif len(below) == line.count(",") + 1:
        answers.append(below[line.count(",", 0, statement.start())])
    return any(map(NEGATIVE_ANSWER_PATTERN.fullmatch, answers))


def _remove_figures(line: str, next_line: str) -> str:
    """Replace each named figure, whose number is beside it or in the same column of `next_line`."""
    line = KILOMETERS_PATTERN.sub("km/h", line)
    cells, below = line.split(","), next_line.split(",")
    if len(cells) == len(below) > 1 and not re.search(r"(?:^|,)\d", line):
        line = ",".join(
            "figure"
            if FIGURE_LABEL_PATTERN.fullmatch(cell) and re.fullmatch(NUMBER, value)
            else cell
            for cell, value in zip(cells, below, strict=True)
        )
    return FIGURE_PATTERN.sub("figure", line)


def _find_statement_spans(
    line: str, next_line: str, allows_labels: bool
) -> dict[tuple[int, int], bool]:
    """Return the spans of the units in a statement's form that no adjacent number may have.

    Each has whether it is negated.
    """
    spans: dict[tuple[int, int], bool] = {}
    first_start = 0  # of a statement that only other statements precede
    for match in STATEMENT_PATTERN.finditer(line * (len(line) <= MAX_STATEMENT_LINE_LENGTH)):
        before, after, below = (
            EXTENT_PATTERN.sub("", text)
            for text in (line[first_start : match.start()], line[match.end() :], next_line)
        )
        is_first = before.strip(", ").lower() in ("", "note:", "notes:") and bool(
            allows_labels or match["generic"] or re.search("(?i) in |:", match[0])
        )
        if match["sentence"]:
            after = re.sub(r"\b20[1-4]\d\b", "", after)
        if match["key"] or (is_first and (match["sentence"] or match["generic"])):
            below = below.partition(",")[0]  # it is no heading or label of other cells
        has_figure = re.search(r"(?<![\w+/-])\d", after) or NUMBER_CELL_PATTERN.search(below)
        if not has_figure and (is_first or match["sentence"] or match["key"]):
            spans[match.span("unit")] = is_negated(match, next_line)
            first_start = match.end() if is_first else first_start
    return spans


def describe_mention(source: str, line: str, option_name: str) -> str:
    return (
        f"{source}: the title {quote_text(line)} mentions a {option_name.replace('_', ' ')} that "
        f"is not understood, or that may not be that of the rows; set {format_option(option_name)}"
    )
