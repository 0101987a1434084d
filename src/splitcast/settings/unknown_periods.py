"""Edits of annotations.toml that begin and end the spans in which a feed's period is unknown.

They are picklable and idempotent, since a replicated site may repeat one.
"""

from collections.abc import Iterable, Mapping
from datetime import UTC, datetime
from typing import Literal, NamedTuple

from msgspec.structs import replace

from splitcast.settings.annotations import Annotation, decode_annotations, encode_annotations

STEP_S = 3600  # detectors whose spans begin in one such step, and end in one, share an annotation

Contradiction = Literal["finer", "coarser"]
NOTES: dict[Contradiction, str] = {
    "finer": "posted rows lie between the starts of intervals",
    "coarser": "posted rows arrive for only one in several intervals",
}


class PeriodSpan(NamedTuple):
    start: int  # Unix seconds
    end: int | None  # None leaves it open, for a feed that goes on


def list_open_spans(annotations: Iterable[Annotation]) -> list[Annotation]:
    return [item for item in annotations if item.kind == "unknown_period" and item.end is None]


def add_spans(
    content: bytes, contradiction: Contradiction, spans: Mapping[str, PeriodSpan]
) -> bytes:
    """Return `content` with `spans`, for the detectors that have no open one."""
    annotations = list(decode_annotations(content))
    open_ids = {key for item in list_open_spans(annotations) for key in item.detectors}
    groups: dict[str, list[str]] = {}
    for key in sorted(spans.keys() - open_ids):
        steps = "-".join(str(time // STEP_S) for time in spans[key] if time is not None)
        groups.setdefault(f"{contradiction}-{steps}", []).append(key)
    for span_id, keys in groups.items():
        end = max(spans[key].end or 0 for key in keys)
        span = Annotation(
            id=span_id,
            kind="unknown_period",
            detectors=tuple(keys),
            start=datetime.fromtimestamp(min(spans[key].start for key in keys), UTC),
            end=datetime.fromtimestamp(end, UTC) if end else None,
            note=NOTES[contradiction],
        )
        _merge_span(annotations, span)
    return encode_annotations(annotations)


def end_spans(content: bytes, detector_ids: frozenset[str], end: int) -> bytes:
    """Return `content` with the open spans of `detector_ids` ended. An empty span is removed."""
    annotations, end_time = list(decode_annotations(content)), datetime.fromtimestamp(end, UTC)
    for span in list_open_spans(annotations):
        ended = tuple(key for key in span.detectors if key in detector_ids)
        others = tuple(key for key in span.detectors if key not in detector_ids)
        annotations.remove(span)
        if others:
            annotations.append(replace(span, detectors=others))
        if ended and end_time > span.start:
            _merge_span(
                annotations, replace(span, id=f"{span.id}-{end}", detectors=ended, end=end_time)
            )
    return encode_annotations(annotations)


def _merge_span(annotations: list[Annotation], span: Annotation) -> None:
    if other := next((item for item in annotations if item.id == span.id), None):
        annotations.remove(other)
        detectors = tuple(dict.fromkeys(other.detectors + span.detectors))
        end = span.end and other.end and max(span.end, other.end)
        span = replace(span, detectors=detectors, start=min(span.start, other.start), end=end)
    annotations.append(span)
