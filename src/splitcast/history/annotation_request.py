"""Checks an operator's request for an annotation, and completes it from the site's history."""

import time
from collections import defaultdict
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import compress
from typing import Annotated

import xxhash
from msgspec import Meta, Struct

from splitcast.errors import InputError
from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.region.local_time import parse_local_time
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.settings.annotations import Annotation, Kind, insert_annotations

MIN_LEVEL_FRACTION = 0.9  # of the readings since a level began, that are masked


class AnnotationRequest(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    kind: Annotated[
        Kind,
        Meta(description="confirmed_level: masked readings are right. closure, event: a period."),
    ]
    detectors: Annotated[
        tuple[str, ...],
        Meta(description="For confirmed_level, by default those whose level is flagged"),
    ] = ()
    start: Annotated[
        str | None,
        Meta(description="ISO 8601. By default now, or for confirmed_level when the masking began"),
    ] = None
    end: Annotated[str | None, Meta(description="ISO 8601. Required for a closure or an event")] = (
        None
    )
    note: Annotated[str, Meta(max_length=500, description="Free text")] = ""
    replaces: Annotated[
        str, Meta(description="The id of an annotation to remove in the same change; it must exist")
    ] = ""


def plan_annotation(
    request: AnnotationRequest, history: SiteHistory
) -> tuple[Annotation, Callable[[bytes], bytes]]:
    """Return the annotation, and the function that adds it to the content of annotations.toml.

    Equal annotations have equal ids, so a repeated request adds nothing. Levels that began at
    different times get an annotation each, of which the earliest is returned.
    """
    parameters = history.parameters
    data_end = (history.latest_timestamp or 0) + parameters.interval_s
    now = datetime.fromtimestamp(data_end if parameters.replay else int(time.time()), UTC)
    start = _parse_time("start", request.start, parameters.time_zone)
    end = _parse_time("end", request.end, parameters.time_zone)
    detectors = tuple(dict.fromkeys(request.detectors))
    if unknown_ids := sorted(set(detectors) - set(history.detector_ids)):
        raise InputError(f"unknown detector {unknown_ids[0]!r:.100}")
    if request.kind == "confirmed_level":
        if end is not None:
            raise InputError("a confirmed_level has no end")
        is_default = not detectors
        detectors = detectors or _select_unconfirmed_detectors(history, data_end)
        if not detectors:
            raise InputError(
                "no detector is flagged implausible or has left its envelope; name the detectors "
                "to confirm"
            )
        groups = {start: detectors} if start else _group_by_start(history, detectors, data_end)
        if is_default:
            groups = _skip_failures(history, groups, data_end)
        window_start = datetime.fromtimestamp(
            max(data_end - parameters.history_days * DAY_S, 0), UTC
        )
        starts = [(max(key, window_start), names) for key, names in sorted(groups.items())]
    else:
        start = start or now
        if not detectors and request.kind == "unknown_period":
            raise InputError("an unknown_period needs detectors")
        if not detectors or (end is None and request.kind != "unknown_period"):
            raise InputError(f"a planned {request.kind} needs detectors and an end")
        if end and end <= start:
            raise InputError(f"end {end.isoformat()} is not after start {start.isoformat()}")
        starts = [(start, detectors)]
    annotations = []
    for start, names in starts:
        # A repeated request for a period that starts now has a later start, so the id omits it.
        starts_now = request.kind != "confirmed_level" and request.start is None
        start_key = None if starts_now else start.timestamp()
        key = repr((request.kind, sorted(names), start_key, end and end.timestamp())) + request.note
        annotations.append(
            Annotation(
                id=xxhash.xxh32_hexdigest(key.encode()),
                kind=request.kind,
                detectors=names,
                start=start,
                end=end,
                note=request.note,
            )
        )
    newest = min(now, datetime.fromtimestamp(data_end, UTC))
    expiry = newest - timedelta(days=parameters.history_days + 2)
    return annotations[0], partial(
        insert_annotations, annotations=annotations, expiry=expiry, replaced_id=request.replaces
    )


def _parse_time(name: str, text: str | None, time_zone: str) -> datetime | None:
    if text is None:
        return None
    moment = parse_local_time(name, text, time_zone)
    if not 1970 < moment.year < 9999:
        raise InputError(f"{name} has the year {moment.year}; expected 1971 to 9998")
    return moment.astimezone(UTC).replace(microsecond=0)


def _select_unconfirmed_detectors(history: SiteHistory, end: int) -> tuple[str, ...]:
    """Return those in a shift, or else the implausible ones, or else those outside the envelope.

    A failed detector is none of them, so only a request that names it confirms its readings.
    """
    shifted: set[str] = set()
    deviating: set[str] = set()
    failed: set[str] = set()
    for block in history.blocks:
        health = block.get_health(end)
        is_failed = health.find_failed_columns()
        failed.update(compress(block.detector_ids, is_failed))
        if health.get_shift_start() is not None:
            shifted.update(compress(block.detector_ids, ~is_failed))
        deviating.update(compress(block.detector_ids, health.get_deviation_starts() <= end))
    flags = history.get_detector_flags(end)
    implausible = {*flags.get("implausible", ())} - failed.intersection(flags.get("stuck", ()))
    selected = shifted or implausible or deviating - failed
    return tuple(key for key in history.detector_ids if key in selected)


def _skip_failures(
    history: SiteHistory, groups: dict[datetime, tuple[str, ...]], end: int
) -> dict[datetime, tuple[str, ...]]:
    """Move a detector that was stuck or dead in the day from its start to the end of that run.

    Screening has no reference on that day, and would learn such readings.
    """
    moved: defaultdict[datetime, list[str]] = defaultdict(list)
    blocks = {name: block for block in history.blocks for name in block.detector_ids}
    for start, names in groups.items():
        timestamp = int(start.timestamp())
        for name in names:
            block, own_start = blocks[name], start
            for span in block.get_suspect_spans(name, timestamp, min(timestamp + DAY_S, end)):
                if span.cause in ("stuck", "dead") and span.end - span.start >= HOUR_S:
                    last = block.get_suspect_spans(name, span.start, end)[0]
                    own_start = datetime.fromtimestamp(last.end, UTC)
            moved[own_start].append(name)
    return {start: tuple(names) for start, names in moved.items()}


def _group_by_start(
    history: SiteHistory, detector_ids: tuple[str, ...], end: int
) -> dict[datetime, tuple[str, ...]]:
    groups: dict[datetime, tuple[str, ...]] = {}
    for block in history.blocks:
        if own_ids := tuple(filter(block.has_detector, detector_ids)):
            for start, names in _group_by_level_start(block, own_ids, end).items():
                groups[start] = (*groups.get(start, ()), *names)
    return groups


def _group_by_level_start(
    history: History, detector_ids: tuple[str, ...], end: int
) -> dict[datetime, tuple[str, ...]]:
    """Return the detectors by the time at which their unconfirmed level began.

    One without such a level keeps its last confirmation, so that a repetition resets nothing.
    """
    groups = dict.fromkeys(history.get_health(end).list_shift_starts(), detector_ids)
    if not groups:
        flags = history.get_detector_flags(end)
        masked_ids = {*flags.get("implausible", ()), *flags.get("stuck", ())}
        masked_ids.update(compress(history.detector_ids, history.get_health(end).is_closed))
        deviation_starts = history.get_health(end).get_deviation_starts().tolist()
        deviations = dict(zip(history.detector_ids, deviation_starts, strict=True))
        for name in detector_ids:
            start = None if name in masked_ids else history.find_confirmation_time(name)
            starts = {start or _find_level_start(history, name, end)}
            if speed_start := history.find_speed_fault_start(name):
                starts = starts - {end} | {speed_start}
            if name not in masked_ids and deviations[name] <= end:
                starts = {deviations[name]}
            for start in starts:
                groups[start] = (*groups.get(start, ()), name)
    return {datetime.fromtimestamp(start, UTC): names for start, names in groups.items()}


def _find_level_start(history: History, detector_id: str, end: int) -> int:
    """Return the start of the masked spans that lead up to end, with only brief gaps."""
    start, masked_s = end, 0
    for span in reversed(history.get_suspect_spans(detector_id, 0, end)):
        if masked_s and (start - span.end > min(DAY_S, (1 - MIN_LEVEL_FRACTION) * masked_s)):
            break
        if not masked_s and end - span.end > DAY_S:
            break
        start, masked_s = span.start, masked_s + span.end - span.start
    return start
