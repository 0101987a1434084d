"""Times that an operator types."""

import re
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

from splitcast.errors import InputError

DATE_PATTERN = re.compile(r"\d{4}-\d\d-\d\d")


def parse_local_time(name: str, text: str, time_zone: str) -> datetime:
    """Parse the ISO 8601 value of parameter `name`. Without an offset it is in `time_zone`."""
    try:
        moment = datetime.fromisoformat(text)
    except ValueError as error:
        raise InputError(f"{name} {text!r:.100} is not a time such as 2027-01-08T07:30") from error
    if moment.tzinfo is None:
        moment = moment.replace(tzinfo=ZoneInfo(time_zone))
        if moment.utcoffset() != moment.replace(fold=1).utcoffset():
            if DATE_PATTERN.fullmatch(text):
                return moment.astimezone(UTC)  # fold=0 gives the first moment of that day
            raise InputError(f"{name} {text} is at a daylight-saving change; add the UTC offset")
    return moment
