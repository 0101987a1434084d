from datetime import UTC, datetime
from functools import partial

import msgspec
import pytest

from splitcast.errors import InputError
from splitcast.history.annotation_request import AnnotationRequest, plan_annotation
from splitcast.history.history import History
from splitcast.settings.annotations import (
    ANNOTATIONS_FILE,
    decode_annotations,
    read_annotations,
    remove_annotation,
)
from tests.history.support import DAY_S, HOUR_S, Road, create_parameters

EVENT = {"kind": "event", "detectors": ["a"], "start": "2030-07-01T18:00"}


def plan_request(fields, history=None):
    history = history or History(create_parameters(time_zone="Europe/Zurich"), "ab")
    return plan_annotation(msgspec.convert(fields, AnnotationRequest), history)


def test_annotation_is_saved_once_in_the_zone_of_the_region(tmp_path):
    annotation, transform = plan_request(EVENT | {"end": "2030-07-01T20:00:00Z", "note": 'ü "\n'})
    assert annotation.start == datetime(2030, 7, 1, 16, tzinfo=UTC)
    content = transform(transform(b""))
    (tmp_path / ANNOTATIONS_FILE).write_bytes(content)
    assert read_annotations(tmp_path) == (annotation,)
    with pytest.raises(InputError, match="no annotation has the id"):
        remove_annotation(remove_annotation(content, annotation.id), annotation.id)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        (EVENT, "needs detectors and an end"),
        (EVENT | {"end": "2030-07-01T17:00:00"}, "is not after start"),
        (EVENT | {"end": "2030-10-27T02:30:00"}, "daylight-saving"),
        (EVENT | {"end": "9999-12-31T23:59:59-10:00"}, "year 9999"),
        (EVENT | {"end": "tomorrow"}, "end 'tomorrow' is not a time"),
        (EVENT | {"detectors": ["x"]}, "unknown detector 'x'"),
        ({"kind": "confirmed_level"}, "no detector is flagged"),
    ],
)
def test_invalid_request_names_its_cause(fields, message):
    with pytest.raises(InputError, match=message):
        plan_request(fields)


def test_confirmation_starts_with_the_masked_level_and_not_with_an_earlier_fault():
    road = Road(300)
    road.feed(HOUR_S, columns=[2], factor=12)
    road.feed(DAY_S)
    start = road.now
    road.feed(2 * DAY_S, columns=[2], factor=6)
    annotation, _ = plan_request({"kind": "confirmed_level"}, road.history)
    assert (annotation.detectors, annotation.start.timestamp()) == (("d2",), start)


def test_confirmation_of_a_shift_does_not_accept_an_earlier_fault():
    road = Road(300)
    road.feed(HOUR_S, columns=[2], value=0)
    road.feed(HOUR_S)
    start = road.now
    road.feed(HOUR_S, factor=0.2)
    annotation, _ = plan_request({"kind": "confirmed_level"}, road.history)
    assert (annotation.detectors, annotation.start.timestamp()) == (tuple(road.ids), start)


def test_past_annotations_are_removed_only_above_the_maximum(monkeypatch):
    monkeypatch.setattr("splitcast.settings.annotations.MAX_ANNOTATIONS", 3)
    road = Road(300, day_count=1, history_days=3)
    content = plan_request({"kind": "confirmed_level", "detectors": ["d0"]}, road.history)[1](b"")
    road.feed(9 * DAY_S)
    for year in (2020, 2021, 2022):
        period = {"detectors": ["d0"], "start": f"{year}-01-01T00:00", "end": f"{year}-01-02T00:00"}
        content = plan_request(EVENT | period, road.history)[1](content)
    assert [item.start.year for item in decode_annotations(content)] == [2021, 2022, 2024]


def test_repeated_closure_from_now_is_stored_once(monkeypatch):
    content, request = b"", {"kind": "closure", "detectors": ["a"], "end": "2030-07-01T18:00"}
    for now in (1_800_000_000, 1_800_000_007):
        monkeypatch.setattr("time.time", partial(float, now))
        content = plan_request(request)[1](content)
    assert [item.start.timestamp() for item in decode_annotations(content)] == [1_800_000_000]


def test_each_detector_is_confirmed_from_its_own_change_and_only_once():
    road = Road(300)
    road.feed(3 * DAY_S, columns=[5], factor=8.3)
    road.feed(6 * HOUR_S, columns=[0, 5], factor=8.3)
    content = plan_request({"kind": "confirmed_level"}, road.history)[1](b"")
    road.history.set_annotations(decode_annotations(content))
    assert road.get_flags() == {}
    request = {"kind": "confirmed_level", "detectors": ["d0", "d5"]}
    assert plan_request(request, road.history)[1](content) == content


def test_stuck_detector_is_confirmed_a_second_time():
    road = Road(300)
    road.annotate("confirmed_level", [3], road.now - 7 * DAY_S)
    road.feed(HOUR_S, columns=[3], value=0)
    annotation, _ = plan_request({"kind": "confirmed_level", "detectors": ["d3"]}, road.history)
    assert annotation.start.timestamp() == road.now - HOUR_S


def test_repeated_annotation_is_recognized_under_another_id():
    annotation, transform = plan_request(EVENT | {"end": "2030-07-01T20:00", "note": "match"})
    content = transform(b"").replace(annotation.id.encode(), b"former")
    assert transform(content) == content


def test_confirmation_is_not_repeated_during_a_declared_closure():
    road = Road(300)
    road.annotate("confirmed_level", [3], road.now - DAY_S)
    road.annotate("closure", [3], road.now, road.now + DAY_S)
    annotation, _ = plan_request({"kind": "confirmed_level", "detectors": ["d3"]}, road.history)
    assert annotation.start.timestamp() == road.now - DAY_S


def test_repeated_request_for_an_open_unknown_period_adds_nothing(monkeypatch):
    content = b""
    for now in (1_800_000_000, 1_800_000_005):
        monkeypatch.setattr("time.time", lambda now=now: now)
        content = plan_request({"kind": "unknown_period", "detectors": ["a"]})[1](content)
    [annotation] = decode_annotations(content)
    assert (annotation.start.timestamp(), annotation.end) == (1_800_000_000, None)
