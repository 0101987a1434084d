"""The quantity that a title states for the cells of a wide or daily table."""

import re
from itertools import pairwise

from splitcast.ingest import titles
from splitcast.region.manifest import Quantity

# Beside titles.SUBJECTS, which may also be the subject of a unit.
OTHER_NAMES: dict[Quantity, str] = {
    "flow": r"vol|anzahl|verkehrs(?:stärken?|mengen?)|zählwerte|d[ée]bits?|intensi\w{2,6}|flusso",
    "speed": r"spd|velocity|(?:durchschnitts)?geschwindigkeit(?:en)?|vitesses?|velocidad(?:es?)?"
    r"|velocit[àa]|snelhe(?:id|den)|hastighe[dt]|prędkość",
    "occupancy": r"(?<=avg )occ|belegung(?:sgrad)?|taux d.occupation|ocupaci[óo]n|bezettingsgraad",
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
    rf"(?:(?:measure|metric|quantity|(?:report|data) type)\W+|{LOCATION}(?: -|[:,])? ?)?"
    rf"(?:{QUALIFIER} ){{0,3}}(?:{'|'.join(NAMES.values())})"
    rf"(?: {QUALIFIER}){{0,2}}"
    rf"(?:$| - | (?:by|for|per) | (?:at|on) {LOCATION}$"
    rf"|(?: [ei]n)? ?{titles.ANY_UNIT}$"
    rf"|[ ,](?:{titles.DATE}|{titles.MONTH} \d{{4}}))",
    re.IGNORECASE,
)
SETTING_PATTERN = re.compile(rf"{titles.SUBJECT}[ _]units?\b", re.IGNORECASE)


def find_other_quantity(title: str, quantity: Quantity) -> Quantity | None:
    """Return a quantity that the title states instead of `quantity`."""
    lines = [titles.FIGURE_PATTERN.sub("", line) for line in titles.split_title_lines(title)]
    text = "\n".join(lines).lower()
    named = {name for name, words in titles.SUBJECTS.items() if re.search(rf"\b({words})\b", text)}
    headings, units = _list_headings(lines, quantity in named), titles.find_title_units(title)
    others = {item.quantity for item in units if item.is_statement}
    if headings and quantity not in (nearest := _find_quantities(headings[-1])):
        others |= nearest
    if quantity not in named:
        others |= {item.quantity for item in units} & named
        others |= _find_quantities(" ".join(headings)) - {quantity}
    return min(others, default=None)


def _find_quantities(text: str) -> set[Quantity]:
    return {name for name, words in NAMES.items() if re.search(rf"(?i)\b{words}\b", text)}


def _list_headings(lines: list[str], omits_labels: bool) -> list[str]:
    """With `omits_labels`, a line that may have a value beside or below it is no heading."""
    texts = (titles.WORD_GAP_PATTERN.sub(" ", line) for line in [*lines, ""])
    return [
        text
        for text, next_text in pairwise(texts)
        if (match := HEADING_PATTERN.match(text))
        and not (omits_labels and _has_value(match, next_text))
    ]


def _has_value(heading: re.Match[str], next_line: str) -> bool:
    has_number = re.search(r":[ ,]?\d+$", heading.string) or re.fullmatch(titles.NUMBER, next_line)
    return bool(has_number) or heading[0].endswith((" - ", " for "))
