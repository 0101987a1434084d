"""The quantity that a title states for the cells of a wide or daily table."""

import re
from itertools import pairwise

from splitcast.ingest import titles
from splitcast.ingest.source import format_option
from splitcast.region.manifest import Quantity

# Beside titles.SUBJECTS, which may also be the subject of a unit.
OTHER_NAMES: dict[Quantity, str] = {
    "flow": r"vol|anzahl|verkehrs(?:stärken?|mengen?)|zählwerte|d[ée]bits?|intensi\w{2,6}|flusso",
    "speed": r"spd|velocity|(?:durchschnitts)?geschwindigkeit(?:en)?|vitesses?|velocidad(?:es?)?"
    r"|velocit[àa]|snelhe(?:id|den)|hastighe[dt]|prędkość",
    "occupancy": r"(?-i:[Oo]cc)|(?:(?<=avg )|(?<=average )|(?<=mean ))occ|belegung(?:sgrad)?"
    r"|taux d.occupation|ocupaci[óo]n|bezettingsgraad",
}
NAMES = {name: f"(?:{pattern}|{OTHER_NAMES[name]})" for name, pattern in titles.SUBJECTS.items()}
QUALIFIER = (
    r"(?:average|avg|ave|mean|median|harmonic|\d\dth percentile|spot|lane|traffic|vehicle|hourly"
    r"|\d{1,2}[- ]?min(?:ute)?|data|report|summary|table|values|export|mittlere|gemiddelde"
    r"|moyens?|moyennes?|m[ée]dias?)\.?"
)
LOCATION = rf"(?:{titles.LOCATION}|(?:site|station|detector) \d{{1,9}})"
# "Avg Speed", "Report type: Volume" and "Main Street - Occupancy by detector"
HEADING_PATTERN = re.compile(
    rf"(?:(?:measure|metric|quantity|parameter|variable|(?:report|data) type)\W+"
    rf"|{LOCATION}(?: -|[:,])? ?)?"
    rf"(?:{QUALIFIER} ){{0,3}}(?:{'|'.join(NAMES.values())})"
    rf"(?: {QUALIFIER}){{0,2}}"
    rf"(?:$| - | (?:by|for|per) | (?:at|on) {LOCATION}$"
    rf"|(?: [ei]n)? ?{titles.ANY_UNIT}$"
    rf"|[ ,](?:{titles.DATE}|{titles.MONTH} \d{{4}}))",
    re.IGNORECASE,
)
# A line with such a word says where a quantity is, or that it is absent.
REMARK_PATTERN = re.compile(
    r"\b(?:no(?!\W{0,2}\d)|not|none|n/a|without|(?:un)?available|missing|omitted|excluded|see|can"
    r"|request|separate\w*|keine?|nicht|ohne|geen|niet|pas|sans|sin)\b",
    re.IGNORECASE,
)
VERB_PATTERN = re.compile(r"\b(?:is|are|was|were|will|has|have)\b", re.IGNORECASE)
MEASUREMENT = f"(?:{NAMES['speed']}|{NAMES['occupancy']})"
# After an English name of a quantity, any other word makes a compound such as "Speed camera".
FOLLOWING_WORD = (
    rf"(?:{QUALIFIER}|survey|study|profile|(?:reading|measurement|record|result|statistic)s?"
    r"|rates?|percent\w*|matrix|series|history|log|overview|analysis|trends?|levels?"
    r"|monitoring(?! (?:station|site|point))"
    r"|measured|averaged|recorded|of|over|between|along|across|each"
    rf"|at|on|in|for|by|per|from|and|\w+bound|{LOCATION}|{titles.MONTH}|\w*\d\w*|{titles.UNIT})"
)
# "High Speed Road", "Speed camera" and "Mean speed: 52"
OTHER_MEANING_PATTERN = re.compile(
    r"\b(?:high|low|posted|design|free.flow|advisory|legal|wind|max\w*|zulässige|limite? de)"
    rf"[ -]{MEASUREMENT}|\ball speeds(?! \w)|{MEASUREMENT}(?: (?:l[ií]mit|m[áa]x|autoris)|: all)"
    rf"|\b(?:speed|velocity|occupancy|occ)\.? (?!{FOLLOWING_WORD}(?!\w))[a-z]"
    rf"|{MEASUREMENT}(?: ?{titles.ANY_UNIT})?(?: -)?{titles.SEPARATOR}{titles.NUMBER}",
    re.IGNORECASE,
)


def find_other_quantity(title: str, quantity: Quantity) -> Quantity | None:
    """Return a quantity that the title states instead of `quantity`."""
    lines = [titles.FIGURE_PATTERN.sub("", line) for line in titles.split_title_lines(title)]
    text = "\n".join(lines).lower()
    named = {name for name, words in titles.SUBJECTS.items() if re.search(rf"\b({words})\b", text)}
    headings = _list_headings(lines, quantity if quantity in named else None)
    units = titles.find_title_units(title)
    others = {item.quantity for item in units if item.is_statement}
    if headings and quantity not in (nearest := _find_quantities(headings[-1])):
        others |= nearest
    if quantity not in named:
        others |= {item.quantity for item in units} & named
        others |= _find_quantities(" ".join(headings)) - {quantity}
    if not names_quantity(title, quantity):
        # A word for flow, as in "Count station", also occurs above tables of other quantities.
        others |= _find_quantities(remove_remarks(title)) - {"flow"}
    return min(others, default=None)


def names_quantity(title: str, quantity: Quantity) -> bool:
    return quantity in _find_quantities(titles.WORD_GAP_PATTERN.sub(" ", title))


def remove_remarks(title: str) -> str:
    """Return the lines of `title` that have no remark, figure or other meaning of a quantity."""
    lines = []
    for line, next_line in pairwise([*titles.split_title_lines(title), ""]):
        text = titles.EXTENT_PATTERN.sub("", titles.WORD_GAP_PATTERN.sub(" ", line))
        below = titles.EXTENT_PATTERN.sub("", next_line)
        is_label = "," in line and titles.NUMBER_CELL_PATTERN.search(below)
        patterns = REMARK_PATTERN, OTHER_MEANING_PATTERN, titles.FIGURE_PATTERN
        if not (is_label or any(pattern.search(text) for pattern in patterns)):
            lines.append(titles.WORD_GAP_PATTERN.sub(" ", line))
    return "\n".join(lines)


def find_later_quantity(text: str, quantity: Quantity) -> Quantity | None:
    """Like find_other_quantity, for lines below a table, which may be remarks on that table."""
    words = titles.WORD_GAP_PATTERN.sub(" ", text)
    if not (_find_quantities(words) or titles.MENTION_PATTERN.search(words)):
        return None
    other = find_other_quantity(remove_remarks(text), quantity)
    return None if other == quantity else other


def describe_other_quantity(source: str, other: Quantity, quantity: Quantity) -> str:
    return (
        f"{source}: the title states {other}, not {quantity}; set "
        f"{format_option('quantity', other)}, or else {format_option(f'{quantity}_unit')}"
    )


def _find_quantities(text: str) -> set[Quantity]:
    return {name for name, words in NAMES.items() if re.search(rf"(?i)\b{words}\b", text)}


def _list_headings(lines: list[str], named: Quantity | None) -> list[str]:
    """If the target is `named`, a line that may have a value beside or below it is no heading."""
    texts = (titles.WORD_GAP_PATTERN.sub(" ", line) for line in [*lines, ""])
    return [
        text
        for text, next_text in pairwise(texts)
        if (match := HEADING_PATTERN.match(text))
        and not (named and _has_value(match, next_text, named))
    ]


def _has_value(heading: re.Match[str], next_line: str, target: Quantity) -> bool:
    line, rest = heading.string, heading.string[heading.end() :]
    has_number = re.search(r":[ ,]?\d+$", line) or re.fullmatch(titles.NUMBER, next_line)
    is_remark = REMARK_PATTERN.search(rest) or VERB_PATTERN.search(rest)
    has_figure = re.search(rf"(?:^|[:=,] ?){titles.NUMBER}", titles.EXTENT_PATTERN.sub("", rest))
    has_rest = heading[0].endswith((" - ", " for "))
    # "Counts for Main Street" may name the site, so it must not override an earlier heading.
    is_caption = target in _find_quantities(line)
    return bool(has_number or (has_rest and (is_remark or has_figure or is_caption)))
