"""A source's options that would lose or shift readings are refused, or take effect."""

import json

import pytest

from splitcast.errors import InputError
from splitcast.sources.option_changes import OptionChanges
from tests.cli.test_changes import invoke_command
from tests.sources.test_directory_and_mqtt_sources import read_all_files, write_file
from tests.sources.test_http_source import create_mapping, list_codes
from tests.support.feed_servers import format_reply, run_feed_server
from tests.support.readings import START, create_sites


def write_minute(directory, name, minute, flow, age_s):
    rows = [{"id": "a", "t": START + 60 * (minute + 1), "n": flow}]
    write_file(directory, name, json.dumps({"rows": rows}), age_s)


@pytest.mark.parametrize("poll_count", range(6))
def test_corrected_time_position_replaces_the_shifted_values(site, tmp_path, poll_count):
    (directory := tmp_path / "in").mkdir()
    for minute in range(5):
        write_minute(directory, f"{minute}.json", minute, 10 + minute, 900 - 60 * minute)
    site.start_source(create_mapping(time_position="end"), directory=str(directory))
    read_all_files(site)
    for count in (poll_count, 20):  # the first process ends while it reads the files again
        site.start_source(create_mapping(), directory=str(directory))
        for _ in range(count):
            site.run_poll()
    write_minute(directory, "revision.json", 4, 50, 0)
    read_all_files(site)
    assert [site.get_flows()[minute, "a"] for minute in range(1, 6)] == [10, 11, 12, 13, 50]


@pytest.mark.parametrize(
    "event",
    [
        "archive",
        pytest.param(
            "upgrade",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="QT13: 0.7.0 has not saved its options"
            ),
        ),
    ],
)
def test_corrected_time_position_applies_after(site, tmp_path, monkeypatch, event):
    for name in ("in", "archive"):
        (tmp_path / name).mkdir()
    for minute in range(5):
        write_minute(tmp_path / "in", f"{minute}.json", minute, 10 + minute, 900 - 60 * minute)
    with monkeypatch.context() as patch:
        if event == "upgrade":
            patch.setattr(OptionChanges, "adjust_poll", lambda *_: None)
        site.start_source(create_mapping(time_position="end"), directory=str(tmp_path / "in"))
        read_all_files(site)
    names = [f"{minute}.json" for minute in range(4)] * (event == "archive")
    for origin, target in (("in", "archive"), ("archive", "in")):
        for name in names:
            (tmp_path / origin / name).rename(tmp_path / target / name)
        if target == "archive":
            site.start_source(create_mapping(), directory=str(tmp_path / "in"))
        read_all_files(site)
    assert [site.get_flows()[minute, "a"] for minute in range(1, 6)] == [10, 11, 12, 13, 14]


@pytest.mark.parametrize("poll_count", range(5))
def test_changed_option_replays_no_revision_over_a_correction(site, tmp_path, poll_count):
    (directory := tmp_path / "in").mkdir()
    for flow in range(3):
        write_minute(directory, f"{flow}.json", 0, flow, 900 - 60 * flow)
    site.start_source(create_mapping(), directory=str(directory))
    read_all_files(site)
    site.correct_flow(1, 70)
    for count in (poll_count, 20):
        site.start_source(create_mapping(where="id"), directory=str(directory))
        for _ in range(count):
            site.run_poll()
    assert site.get_flows() == {(1, "a"): 70}


def test_filter_that_would_end_the_pages_is_refused(tmp_path):
    path, site = tmp_path / "mapping.toml", create_sites(tmp_path) / "north"
    keys = 'format = "json"\ndetector = "id"\ntime = "t"\ntime_position = "start"\nperiod = 60\n'
    keys += 'flow = {value = "n", unit = "veh/interval"}\nrecords = "rows[?n]"\n'
    options = "--url", "http://127.0.0.1/?{{page}}", "--every", 60, "--mapping", path
    path.write_text(keys)
    with pytest.raises(InputError, match="move the condition to where"):
        invoke_command("source", site, "feed", *options)
    path.write_text(keys + 'next_page = "length(rows) > `0`"')
    assert "next_page" in invoke_command("source", site, "feed", *options)


@pytest.mark.parametrize(
    ("next_page", "codes", "minutes"),
    [(None, ["source_malformed"], [0]), ("length(rows) > `0`", [], [0, 2])],
)
def test_saved_filter_that_ends_the_pages_is_reported(site, next_page, codes, minutes):
    pages = [[{"id": "a", "t": START + 60 * x, "n": 5, "ok": x != 1}] for x in range(3)] + [[]]
    with run_feed_server(
        lambda request: format_reply(json.dumps({"rows": pages[int(request.path[2:]) - 1]}))
    ) as feed:
        mapping = create_mapping(records="rows[?ok]", next_page=next_page)
        site.start_source(mapping, url=feed.url + "/?{{page}}")
        assert list_codes(site.run_poll()) == codes
    assert site.get_flows() == {(minute, "a"): 5 for minute in minutes}
