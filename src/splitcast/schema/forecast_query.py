"""The query string of the forecast endpoints. forecast_schema.py documents it."""

from collections.abc import Container, Iterable
from dataclasses import dataclass
from functools import cache
from typing import get_args
from urllib.parse import quote, unquote_plus

from splitcast.errors import InputError
from splitcast.schema.forecast_schema import Format, Inclusion
from splitcast.schema.quantities import HORIZONS_MIN


@dataclass(frozen=True, eq=False, slots=True)
class Variant:
    """The parameters besides `detectors`. Instances are interned, so that a lookup is cheap."""

    horizons: tuple[int, ...]
    include: tuple[str, ...]
    format: str


_intern_variant = cache(Variant)  # their number is bounded
DEFAULT_VARIANT = _intern_variant(HORIZONS_MIN, (), "json")
_CHOICES = {
    b"horizons": ("horizon", tuple(map(str, HORIZONS_MIN))),
    b"include": ("include", get_args(Inclusion)),
    b"format": ("format", get_args(Format)),
}


def parse_forecast_query(query: bytes) -> tuple[bytes | None, Variant]:
    """Return the percent-encoded `detectors`, or None for all, and the other parameters.

    The values of a repeated parameter are concatenated.
    """
    detectors: bytes | None = None
    choices: dict[bytes, dict[str, None]] = {}
    for parameter in query.split(b"&"):
        name, _, value = parameter.partition(b"=")
        if name == b"detectors":
            detectors = value if detectors is None else detectors + b"," + value
        elif name in _CHOICES:
            choices.setdefault(name, {}).update(_parse_choices(value, *_CHOICES[name]))
        elif parameter:
            raise InputError(
                f"unknown query parameter {_decode_component(name)!r:.100}; "
                "expected detectors, horizons, include or format"
            )
    first_format, *other_formats = choices.get(b"format", [DEFAULT_VARIANT.format])
    if other_formats:
        raise InputError("the query parameter format takes one value")
    horizons = tuple(map(int, choices.get(b"horizons", ()))) or HORIZONS_MIN
    return detectors, _intern_variant(horizons, tuple(choices.get(b"include", ())), first_format)


def resolve_detectors(
    components: Iterable[bytes], quoted_ids: Container[bytes]
) -> dict[bytes, None]:
    """Map other spellings of ids, and lists whose commas the client encoded, to `quoted_ids`."""
    resolved: dict[bytes, None] = {}
    for component in components:
        quoted = quote(_decode_component(component)).encode()
        for quoted_id in [quoted] if quoted in quoted_ids else quoted.split(b"%2C"):
            if quoted_id not in quoted_ids:
                detector_id = _decode_component(quoted_id)
                raise InputError(f"unknown detector {detector_id!r:.100} in detectors")
            resolved[quoted_id] = None
    return resolved


def _parse_choices(value: bytes, label: str, allowed: tuple[str, ...]) -> dict[str, None]:
    choices = dict.fromkeys(text.strip() for text in _decode_component(value).split(","))
    for choice in choices:
        if choice not in allowed:
            raise InputError(f"unknown {label} {choice!r:.100}; expected {', '.join(allowed)}")
    return choices


def _decode_component(component: bytes) -> str:
    return unquote_plus(component.decode(errors="replace"))
