"""Finds text that resembles a time zone, a unit, a rate or a scale.

A hint only refuses an input, so the patterns are broad and parse neither scope nor negation.
"""

import re
import unicodedata
from typing import Literal

from splitcast.ingest.samples.time_zones import ABBREVIATION

Hint = Literal["zone", "unit", "period"]  # only a column's name hints at a period

ZONE_KEY = (
    r"time ?zones?|tz|zeitzone|tijdzone|tids?s?[zs]one?|aikavy\w+|fuseau(?: horaire)?"
    r"|(?:zona|huso|fuso) h?or[aá]ri[ao]|strefa(?: czasowa)?"
)
UNIT_KEY = (
    r"units?|\w*einheit(?:en)?|eenhe\w+|unit[éeà]s?|unidad\w*|enhe[dt]\w*|yksik\w+|jednos?tk\w+"
    r"|scal(?:e|ed|ing)|\w*fa[ck]tor|facteur|kerroin|multipli\w+|divisor"
)
PERIOD_KEY = r"kesto|dauer|dur[ée]e|duur|duraci[óo]n|durata|varighe[dt]"
HOUR = (
    r"hour\w*|hrs?|\w*stunde\w*|stündlich\w*|heures?|hor[aá](?:s|ires?|ri[ao]s?)?|orari[ao]|ora"
    r"|uur\w*|tun[nt]i\w*|timm[ea]\w*|godz\w*|hodin\w*|час\w*"
)
MINUTE_OR_DAY = r"min\w*|se[ckg]\w*|tag|jour|d[ií]a"
PLAIN_TIME = r"(?:start|end|export|print|run|report|date|travel|download|creation|query|real)"
ZONE_WORDS = (
    rf"{ZONE_KEY}|utc\w*|gmt|zulu|u\.t\.c|dst|offset|daylight|greenwich|universa?e?l\w*"
    # In lower case, these abbreviations are ordinary words.
    rf"|(?!wes?t|[aei]st)(?:{ABBREVIATION})|(?-i:{ABBREVIATION}|[ECMPU]T|TUC?|WI[BT]A?)"
    r"|times|time ?stamps|time(?: ?stamp)? (?:in|is|bas\w+|reference)|clocks?"
    r"|(?:local|standard|summer|winter|system|server|eastern|central|mountain|pacific) ?time"
    rf"|(?!{PLAIN_TIME} )(?-i:[A-Z])\w+ time(?! (?:series|period|interval|range))"
    rf"|(?!{PLAIN_TIME})\w+(?:zeit|tijd|aika)|zeit(?:en|angaben?|basis|stempel)|tijden|ajat"
    r"|(?:lokal|normal|somm[ae]r|vinter) ?tid|czas\w*|врем\w+"
    r"|heures?|horas?|horario|ora|orari"
)
ZONE_SYMBOLS = (
    r"(?:africa|america|asia|atlantic|australia|europe|indian|pacific|etc|\bus|canada)/\w"
    r"|(?<![\w-])[-+](?:[01]\d:?[034][05](?![\d:])|\d\d? ?h)|:\d\d ?\+\d|T\d\d:[\d:.]+-\d"
    r"|(?:\d ?|\bin |[(\[]|^)(?-i:Z)\b|\b(?:time|zeit)(?: ?stamp)? ?[(\[]|^(?:time|zeit)\W+[a-z]"
    r"|[时時]区|時間帯|標準時"
)
UNIT_WORDS = (
    rf"{UNIT_KEY}|{HOUR}|per|(?:pro|je|par|por|al|na) (?:\d+ ?)?(?:{MINUTE_OR_DAY}|h)|rates?"
    r"|vp[hmd]\w*|mp[hs]|m\.p\.h|km?ph|km ?h|knots|fps|imperial|metric|miles|pc[ue]s?"
    r"|per ?cent\w*|pro[cz]ent\w*|pourcent\w*|pct|fractions?|permille|promille"
    r"|divided|resolution|equivalents?|expanded|extrapolated|normali[sz]ed|hochgerechnet"
    r"|(?:ten|dozen)(?:th)?s|(?:hundred|thousand|hundert|tausend|zehntel|duizend|cent[ae]in|millier)\w*"
    r"|(?:veh|kfz|fzg?|mvt)\W{0,2}h"
)
UNIT_SYMBOLS = (
    # A ratio such as "ajon/h" or "veh/15 min", but neither a date nor "Main St/High St".
    r"(?:[^\W\d]\.?|(?<![\w/])[1#]) ?/ ?(?:\d+[- ]?[^\W\d]|(?-i:[^\W\dA-Z])|(?:h|std|min)\b)"
    r"|[%‰]|(?<![a-z\d])[x*\u00d7] ?\d|\d ?[x*\u00d7](?!\w)|(?<![\d/])/ ?10+\b(?!/)|\b1/10+\b(?!/)"
    r"|(?<![\d.])0[.,]0*1 ?[^\W\d]|\bin 0[.,]0*1\b"
    r"|(?<![\d,.])'?000s?\b|\b10+(?:s\b| veh)|\b(?:h|min|s)\^?-1\b"
    r"|[单単]位|単位|毎時|每小时"
)
HINT_PATTERNS: dict[Hint, re.Pattern[str]] = {
    "zone": re.compile(rf"(?i)(?<![^\W\d])(?:{ZONE_WORDS})(?![^\W\d])|{ZONE_SYMBOLS}"),
    "unit": re.compile(rf"(?i)(?<![^\W\d])(?:{UNIT_WORDS})(?![^\W\d])|{UNIT_SYMBOLS}"),
}
KEY_PATTERNS: dict[Hint, re.Pattern[str]] = {
    "zone": re.compile(ZONE_KEY),
    "unit": re.compile(UNIT_KEY),
    "period": re.compile(PERIOD_KEY),
}
END_TIME_PATTERN = re.compile(
    r"(?i)\b(?:(?:interval|period|hour|time)s?[- ]ending"
    r"(?!\W+(?:on )?(?:\d+[-/.]\d|\d\d?\w{0,2} \w+,? \d{4}|[a-z]+,? \d))"  # and no date
    r"|end[- ]of[- ](?:the |each )?(?:interval|period)|intervall?ende|ende des intervalls"
    r"|fin de (?:l.intervalle|(?:la )?période)|einde? (?:van het )?interval)"
)
NO_HINT_PATTERN = re.compile(r"(?i)(?:\bhttps?://|\bwww\.)[^\s,;]+|\bn/a\b|\band/or\b")
WORD_GAP_PATTERN = re.compile(r"_|(?<=[a-z]{2})(?=[A-Z])")
MAX_TEXT_LENGTH = 2000  # a longer text has every hint
MAX_WORD_LENGTH = 40  # bounds the backtracking of the patterns


def find_hints(text: str) -> set[Hint]:
    if len(text) > MAX_TEXT_LENGTH:
        return set(HINT_PATTERNS)
    text = unicodedata.normalize("NFKC", text).replace("\u2212", "-").replace("\u2215", "/")
    text = WORD_GAP_PATTERN.sub(" ", NO_HINT_PATTERN.sub(" ", text))
    text = re.sub(rf"(\w{{{MAX_WORD_LENGTH}}})\w+", r"\1", " ".join(text.split()))
    return {hint for hint, pattern in HINT_PATTERNS.items() if pattern.search(text)}


def find_key_hints(name: str) -> set[Hint]:
    """Return the hints of a normalized column name that means "time zone", "unit" or "period"."""
    words = name.replace("_", " ")
    return {hint for hint, pattern in KEY_PATTERNS.items() if pattern.fullmatch(words)}
