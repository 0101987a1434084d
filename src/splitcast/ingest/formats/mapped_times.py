"""Converts the times of a mapping's records to text that the common TimeParser reads."""

import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta, tzinfo

from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.mapping import FeedMapping, list_texts
from splitcast.ingest.samples.timestamps import PASS_SEPARATOR, TimeParser

ABBREVIATION_PATTERN = re.compile(r"\b[A-Z]{3,5}\b")
LITERAL_UTC_PATTERN = re.compile(r"(%[HMSfTXR]\s?Z|UTC|GMT)$")  # as in %H:%M:%SZ
EXCESS_DIGITS_PATTERN = re.compile(r"(?<=\.\d{6})\d+")  # %f reads at most microseconds
FRACTION_PATTERN = re.compile(r"(?:(?<=:\d\d:\d\d)|(?<=\d{9}))[.,]\d+|(?<=^\d{10})\d{3}(?:\.\d+)?$")


def convert_time(
    text: str,
    period_s: int,
    period_index: int,
    mapping: FeedMapping,
    parser: TimeParser,
    is_zone_stated: bool,
) -> str:
    """Apply time_format and period_index, and move an unaligned time to the start of its period.

    Raise ValueError or OverflowError if that is impossible.
    """
    if formats := list_texts(mapping.time_format):
        moment = _parse_formatted_time(text, formats, parser.zone, is_zone_stated)
        if mapping.midnight == "end" and moment.time() == datetime.min.time():
            moment += timedelta(days=1)
        text = moment.isoformat(timespec="seconds")
    is_aligned = mapping.time_position in ("start", "end")
    if is_aligned and not mapping.period_index:
        return text
    # The parser rounds to seconds, which could move an unaligned time into the next period.
    first, second, _ = parser.parse_text(text if is_aligned else FRACTION_PATTERN.sub("", text))
    if first > second:
        raise ValueError(parser.describe_transition(is_repeated=False))
    times = [first] if first == second else [first, second]  # the passes of a repeated hour
    if not is_aligned:
        times = [(x // period_s - (mapping.time_position == "after")) * period_s for x in times]
    return PASS_SEPARATOR.join(f"{time + period_index * period_s:010}" for time in times)


def _parse_formatted_time(
    text: str, formats: tuple[str, ...], zone: tzinfo, is_zone_stated: bool
) -> datetime:
    text = EXCESS_DIGITS_PATTERN.sub("", text)
    for time_format in formats:
        # strptime's %Z knows only the zone of this machine, and discards it.
        for name in ABBREVIATION_PATTERN.findall(text) if "%Z" in time_format else [""]:
            moment = None
            with suppress(ValueError, re.error):
                moment = datetime.strptime(text, time_format.replace("%Z", name))
            # strptime ignores AM and PM beside %H.
            if moment and "%p" in time_format and "%H" in time_format and 0 < moment.hour <= 12:
                moment = datetime.strptime(
                    text, time_format.replace("%Z", name).replace("%H", "%I")
                )
            if (
                moment
                and not (moment.tzinfo or is_zone_stated)
                and LITERAL_UTC_PATTERN.search(time_format)
            ):
                return moment.replace(tzinfo=UTC)
            if moment:
                return _apply_abbreviation(moment, name, zone) if name else moment
    raise ValueError(f"it does not match the mapping's time_format {quote_text(formats[0])}")


def _apply_abbreviation(moment: datetime, name: str, zone: tzinfo) -> datetime:
    """An abbreviation such as CDT tells the two passes of the repeated autumn hour apart."""
    if name in ("UTC", "GMT"):
        return moment.replace(tzinfo=UTC)
    for fold in (0, 1):
        if (local := moment.replace(tzinfo=zone, fold=fold)).tzname() == name:
            return local
    raise ValueError(f"{name} is not the name of {zone} at that time; set the mapping's time_zone")
