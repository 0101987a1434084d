"""The time zones of a title. As with units (titles.py), each is a statement or a mention.

Only the zone of an export's time, as in "Printed 10:00 UTC", is ignored.
"""

import re
from collections.abc import Iterator
from datetime import tzinfo
from itertools import pairwise
from typing import NamedTuple

from splitcast.ingest import time_zones, titles
from splitcast.ingest.titles import CELL_END, CELL_START, PREDICATE, SENTENCE_START, SEPARATOR

OFFSET = r"[-+] ?\d[\d:.]{0,4}(?<!\.)"
NAME = (
    rf"(?>[a-z]{{2,10}}(?:/[\w+-]{{1,30}}){{1,2}}|(?:utc|gmt)(?: ?{OFFSET})?|zulu|z|{OFFSET}"
    rf"|(?!(?-i:Wes?t|Est))(?:{time_zones.ABBREVIATION}))"
)
ZONE = rf"{NAME}(?: \({NAME}\)|\)? \(?coordinated universal time)?"
KEYWORD = r"time[ _-]?zone|zeitzone|tz(?!\d)|(?:utc|gmt|time)[ _]offset"
CLOCK = r"\d\d?:\d\d(?::\d\d(?:\.\d{1,9})?)?(?: ?[ap]m| uhr)?"
WEEKDAY = r"(?:mon|tue|wed|thu|fri|sat|sun)[a-z]{0,6}[ ,]"
INSTANT = rf"(?>(?:{WEEKDAY})?(?:{titles.DATE})(?:(?:[ ,T]| at | um ){CLOCK})?|{CLOCK})"
STATEMENT_PATTERN = re.compile(
    # "Time zone: UTC"
    rf"(?:{CELL_START}(?:{KEYWORD}|zone(?=..?[a-z]+/|..?utc))(?: is| used)?{SEPARATOR}"
    # "All times are in UTC"
    rf"|(?:{SENTENCE_START}(?:alle? |downloaded )?"
    r"(?:(?:dates and )?times|time ?stamps|time series(?: export)?|zeiten|zeitangaben)"
    r"(?: in this (?:export|file|report|table))?"
    r"|^(?:traffic )?(?:data|counts|flows|volumes)(?! ?[,:=])|^time(?= in| is))"
    rf"(?:(?: \((?=exported|in))?{PREDICATE} ?(?:in the|in|as) |{PREDICATE}{SEPARATOR}))"
    # The first alternative is a display name of Windows.
    rf"(?P<zone>\((?:utc|gmt){OFFSET}\) (?-i:[A-Z][a-z])[^\d:]{{1,80}}$|[(\[]?{ZONE}[)\]]?"
    rf"(?: time(?: ?zone)?)?(?:[ ,]\(?(?:no dst|{time_zones.NO_DST_PATTERN.pattern})\)?)?)"
    rf"(?: \(updated (?:hourly|daily)\)| for {INSTANT}| from {INSTANT} to {INSTANT})?"
    rf"{CELL_END}(?!,offset|,[-+]?\d\d?(?:,|$))",  # a number in the next cell may be an offset
    re.IGNORECASE,
)
EXPORT_TIME_PATTERN = re.compile(
    rf"(?:{SENTENCE_START}|(?<=\())(?:report |file |last |date )?"
    r"(?:(?:exported|printed|generated|created|downloaded|updated|modified|extracted|retrieved"
    r"|erstellt|stand)"
    r"(?: by(?: \w{1,30}){1,2})?"
    r"|(?:export|print|download|creation|run)[ _](?:time(?: ?stamp)?|date)"
    r"|time of (?:export|download))"
    rf"(?:[ _](?:on|at|am))?(?: \({NAME}\){SEPARATOR}{INSTANT}"
    rf"|{SEPARATOR}{INSTANT}(?:[ ,]?{ZONE}| \({NAME}\)| local time))(?:{CELL_END}|(?=\)))",
    re.IGNORECASE,
)
MENTION_PATTERN = re.compile(
    rf"(?<![a-z])(?:{KEYWORD}|offset{SEPARATOR}[-+]\d+|not local|utctime"
    rf"|(?:utc|gmt)(?:[ ,]?{OFFSET}| plus| minus)?|zulu|u\.t\.c|greenwich mean"
    r"|(?:[a-z]{1,20} )?(?:european(?: summer)?|standard|summer|winter|daylight) ?time"
    r"|dst|daylight[ -]saving|(?:sommer|winter|normal|welt)zeit"
    # In lower case, these abbreviations are ordinary words, and WEST mostly is in upper case too.
    rf"|(?!wes?t|(?-i:[AEIaei]st))(?:{time_zones.ABBREVIATION})"
    r"|(?:(?<=\d:\d\d )|(?<=\bin )|(?<=\())(?-i:WES?T|Z|[ECMPU]T(?!\W?\w)))(?![a-z])"
    rf"|(?<=:\d\d)Z\b|(?:\+|(?<![\dm] )(?<!\w)-|(?<=T\d\d:\d\d:\d\d)-)\d\d:[034][05](?!:)"
    rf"|{SENTENCE_START}(?:all times|time(?:stamp)?s(?= are| in)){PREDICATE}(?: in)?"
    rf" (?!utc|gmt|{time_zones.ABBREVIATION})(?-i:[A-Z])[a-z]{{1,20}}(?: time)?{CELL_END}",
    re.IGNORECASE,
)
# "London time" and "local time (London)"
LOCATION = r"((?:[a-z]{1,20} )?[a-z]{1,20})"
LOCATION_PATTERN = re.compile(
    rf"\b(?={LOCATION}(?: local)? time\b(?!:| (?:series|interval|period|range)))"
    rf"|\btimes? \({LOCATION}\)",
    re.IGNORECASE,
)
# After a word for time, these have any spelling of a column's label.
REMARK_PATTERN = re.compile(
    r"(?:time|zeit|\bdate\b)[^,(\[\d]{0,30}?"
    r"([(\[][^,()\[\]]{1,40}[)\]]|(?<= )[-+][01]\d[034][05]\b)",
    re.IGNORECASE,
)
WORD_PATTERN = re.compile(r"\b([Ww]es?t|[AEIaei]st)\b")  # which are zones only in upper case
VALUE_PATTERN = re.compile(rf"\b(?:{KEYWORD}){SEPARATOR}([^,]{{1,40}})(?=,|$)", re.IGNORECASE)
LOCAL_PATTERN = re.compile(
    rf"(?:(?:{KEYWORD})(?: is| used)?{SEPARATOR})?"
    rf"\b(?<!not )(?:{time_zones.LOCAL_TIME_PATTERN.pattern})"
    rf"(?: ?zone|(?<=time)|{CELL_END}|(?= ?[()]))|ortszeit",
    re.IGNORECASE,
)
# Whole lines that state local time, or its winter or summer offset.
LOCAL_LINE_PATTERN = re.compile(
    r"(?:notes?: )?(?:(?:all )?time(?:stamp)?s (?:are |were |have been )?)?"
    rf"(?:(?:adjusted for|include) {time_zones.DST}"
    r"|converted from (?:utc|gmt) to local time(?: ?zone)?)\.?"
    r"|(?:(?:alle? )?(?:times?|zeit(?:en|angaben)?|heures?|tijden)(?: are)?(?: [ei]n|:) )?"
    r"(?:(?P<winter>winter(?: ?time|zeit|tijd)|normalzeit|heure d.hiver|ora solare"
    r"|horario de invierno)"
    r"|(?P<summer>summer ?time|sommerzeit|zomertijd|heure d.été|ora legale|horario de verano))",
    re.IGNORECASE,
)
SEASON_OFFSETS = {"winter": time_zones.WINTER_OFFSET, "summer": time_zones.SUMMER_OFFSET}
TIME_WORD_PATTERN = re.compile(r"time|zone|\btz|clock|zeit|uhr|\d:\d\d", re.IGNORECASE)
# In a line without a word for time: average daily traffic, bus rapid transit and Messstelle.
TRAFFIC_TERM_PATTERN = re.compile(
    rf"\bADT(?: \(\d{{4}}\))?{SEPARATOR}(?!20[1-4]\d\b)[1-9]\d{{0,2}},?\d\d"
    r"|\bBRT (?i:corridor|lane|line|route|station)|\bMst[.:]?(?:[- ]Nr\.?)?:?[ ,]?\d"
)
UTC_NAME_PATTERN = re.compile(
    r"\b(?:heures?(?: en)?|horas?(?: en)?|times?(?: are)?(?: in)?)\W{1,3}(?-i:TUC?|UT)\b"
    r"|universal time|temps universel|t[ie]{1,2}mpo universale?",
    re.IGNORECASE,
)
RANGE_PATTERN = re.compile(
    rf"(?:query )?(?:(?:time|date) range|period) \(({NAME})\){SEPARATOR}"
    rf"((?:{titles.DATE})[ T]{CLOCK}) (?:-|to) {INSTANT}",
    re.IGNORECASE,
)


class TitleZones(NamedTuple):
    stated: list[tzinfo]
    mentions: dict[str, str]  # the text of each zone, also of a stated one, and its line


def find_title_zones(title: str, local_zone_name: str, first_time: str = "") -> TitleZones:
    """The zone of a range applies if the range begins with `first_time`, that of the first row."""
    zones, lines = TitleZones([], {}), titles.split_title_lines(title)
    for line, next_line in pairwise([*lines, ""]):
        match = LOCAL_LINE_PATTERN.fullmatch(line)
        if match and not titles.NEGATIVE_ANSWER_PATTERN.fullmatch(next_line):
            zones.mentions[SEASON_OFFSETS.get(match.lastgroup or "", local_zone_name)] = line
            continue
        text, names = line, []
        if len(line) <= titles.MAX_STATEMENT_LINE_LENGTH:
            is_bare = len(lines) == 1 and re.match(r"UTC|GMT|\w+/", line)
            is_bare = is_bare and re.fullmatch(ZONE, line, re.IGNORECASE)
            text = EXPORT_TIME_PATTERN.sub("export", line)
            if (match := RANGE_PATTERN.fullmatch(line)) and _is_same_time(match[2], first_time):
                text = f"tz {match[1]}"
            for match in STATEMENT_PATTERN.finditer(f"tz {line}" if is_bare else text):
                if titles.is_negated(match, next_line):
                    continue
                try:
                    if not (zone := time_zones.parse_time_zone(match["zone"])):
                        continue
                    zones.stated.append(zone)
                    names.append(str(zone))
                except ValueError:
                    names.append(match["zone"].strip("()[]"))
                text = text.replace(match[0], "")
        names += _iterate_mentions(text, local_zone_name)
        zones.mentions.update(dict.fromkeys(names, line))
    return zones


def _is_same_time(*texts: str) -> bool:
    """Return whether the `texts` begin with the same date and time, up to the minute."""
    keys = {(*map(int, re.findall(r"\d{1,4}", text)[:5]), "pm" in text.lower()) for text in texts}
    return len(keys) == 1


def _iterate_mentions(text: str, local_zone_name: str) -> Iterator[str]:
    if not TIME_WORD_PATTERN.search(text):
        text = TRAFFIC_TERM_PATTERN.sub("", text)
    if UTC_NAME_PATTERN.search(text):
        yield "UTC"
    for groups in dict.fromkeys(LOCATION_PATTERN.findall(text.replace("UK", "London"))):
        location = "".join(groups).lower().removesuffix(" local")
        yield from time_zones.list_location_keys(location)[-1:]
    text, local_count = LOCAL_PATTERN.subn("", text)
    if local_count:
        yield local_zone_name
    for key in time_zones.find_zone_keys(text):
        yield key
        text = re.sub(re.escape(key), "", text, flags=re.IGNORECASE)
    if match := VALUE_PATTERN.search(text):
        keys = time_zones.list_location_keys(match[1].lower().removesuffix(" time"))
        if (
            keys
            or time_zones.PAIR_PATTERN.fullmatch(match[1])
            or MENTION_PATTERN.fullmatch(match[1])
        ):
            yield keys[-1] if keys else match[1]
            text = text.replace(match[0], "", 1)
    for remark in REMARK_PATTERN.findall(text):
        if not MENTION_PATTERN.search(remark) and time_zones.mentions_time_zone(
            WORD_PATTERN.sub("", remark)
        ):
            name = remark.strip("()[]")
            yield [name, *time_zones.list_location_keys(name.lower().removesuffix(" time"))][-1]
    yield from (pair[0] for pair in time_zones.PAIR_PATTERN.finditer(text))
    words = time_zones.WORD_BOUNDARY_PATTERN.sub(" ", time_zones.PAIR_PATTERN.sub("", text))
    for match in MENTION_PATTERN.finditer(words):
        # A keyword outside a statement stands for a zone that is not understood.
        yield re.sub(KEYWORD, "unknown", match[0], flags=re.IGNORECASE)
