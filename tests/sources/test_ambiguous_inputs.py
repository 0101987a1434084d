"""What a source has learned from one input does not make it lose or invent other readings."""

import json

import pytest

from splitcast.sources import http_source
from tests.sources.test_directory_and_mqtt_sources import format_csv, read_all_files, write_file
from tests.sources.test_http_source import create_mapping, get_query, list_codes
from tests.sources.test_split_lanes import format_lanes
from tests.support.feed_servers import format_reply, run_feed_server
from tests.support.readings import START

END_TEXT, ERROR_TEXT = "No records found\n", "Database timeout\n"
PAGE_SIZE = 25


def fill_paged_gap(site, wall_clock, get_error_text):
    """Return the number of stored readings after an outage of 5 hours, which have 304."""

    def answer_request(request):
        page, since, until = (int(text) for text in get_query(request).values())
        times = [x for x in range(until - 60, since - 1, -60) if x >= START - 240]
        times = times[(page - 1) * PAGE_SIZE :][:PAGE_SIZE]
        text = "id,t,n\n" + "".join(f"a,{x},1\n" for x in times) if times else END_TEXT
        error_text = get_error_text(page, until - since, text)
        return format_reply(text if error_text is None else error_text)

    with run_feed_server(answer_request) as feed:
        url = feed.url + "/?page={{page}}&since={{since:unix}}&until={{now:unix}}"
        for wall_clock.now in (START + 60, START + 18_000):
            site.start_source(create_mapping(format="csv", records="@"), url=url, overlap=300)
            site.run_poll()
        site.run_polls(lambda poll: not poll.errors)
    return len(site.get_flows())


@pytest.mark.parametrize("error_text", [ERROR_TEXT, ""])
def test_error_after_a_short_page_does_not_end_later_windows(
    site, wall_clock, monkeypatch, error_text
):
    errors = [error_text] * 2

    def get_error_text(page, span_s, text):
        is_failing = text == END_TEXT if len(errors) == 2 else errors and page == 2
        return errors.pop() if is_failing and span_s > 3600 else None

    monkeypatch.setattr(http_source, "MAX_LIVE_BACKLOG_READING_COUNT", 0)
    assert fill_paged_gap(site, wall_clock, get_error_text) == 304
    assert not errors


def test_error_that_ends_the_first_reply_is_not_the_usual_end_text(site):
    pages = [f"id,t,n\na,{START},5\nb,{START},5\n", f"id,t,n\na,{START + 60},5\n", END_TEXT]
    is_recovering = False

    def answer_request(request):
        index = min(int(request.path[2:]) - 1, 2)
        is_failing = index == 1 if is_recovering else len(feed.requests) > 2
        return format_reply(ERROR_TEXT if is_failing else pages[index])

    with run_feed_server(answer_request) as feed:
        site.start_source(create_mapping(format="csv", records="@"), url=feed.url + "/?{{page}}")
        assert not site.run_poll().errors
        is_recovering = True
        assert list_codes(site.run_poll()) == ["source_malformed"]


def test_text_ends_a_single_page_that_has_a_title_row(site):
    pages = [f"Counts (page 1)\nid,t,n\na,{START},5\nb,{START},5\n", END_TEXT]
    with run_feed_server(lambda request: format_reply(pages[request.path != "/?1"])) as feed:
        mapping = create_mapping(format="csv", records="@", header_rows=2)
        site.start_source(mapping, url=feed.url + "/?{{page}}")
        assert list_codes(site.run_poll()) == []
    assert site.get_flows() == {(0, "a"): 5, (0, "b"): 5}


def test_error_of_all_deep_pages_does_not_end_a_backlog(site, wall_clock):
    def get_error_text(page, span_s, text):
        return ERROR_TEXT if page > 8 else None

    assert fill_paged_gap(site, wall_clock, get_error_text) == 304


def test_lane_counts_as_removed_in_a_backlog_between_two_complete_readings(site):
    inputs = [([0, 1], 0), ([0, 1], 100), ([0], 61), ([0], 99), ([0], 60), ([0], 101)]
    replies = (format_lanes(*item) for item in inputs)
    with run_feed_server(lambda _: format_reply(next(replies))) as feed:
        site.start_source(create_mapping(lane="lane", lane_count="all"), url=feed.url)
        for _ in inputs:
            site.run_poll()
    assert site.get_flows() == {(0, "a"): 3, (100, "a"): 3, (61, "a"): 1, (99, "a"): 1}


def test_speeds_may_have_fewer_lanes_than_the_flows_of_another_input(site):
    def format_records(lanes, field):
        return json.dumps({"rows": [{"id": "a", "t": START, "lane": x, field: 50} for x in lanes]})

    replies = iter([format_records([0, 1], "n"), format_records([0], "v")])
    speed = {"value": "v", "unit": "km/h"}
    with run_feed_server(lambda _: format_reply(next(replies))) as feed:
        site.start_source(create_mapping(lane="lane", lane_count="all", speed=speed), url=feed.url)
        assert [site.run_poll().results[0].accepted_count for _ in range(2)] == [2, 1]


@pytest.mark.parametrize(
    ("zero_count", "age_s", "stored_count"), [(14, 0, 0), (14, -900, 14), (3, 0, 3)]
)
def test_replaced_file_of_future_zeros_is_held_unless_it_may_be_a_template(
    site, tmp_path, wall_clock, zero_count, age_s, stored_count
):
    (directory := tmp_path / "in").mkdir()
    wall_clock.now = START
    site.start_source(directory=str(directory))
    rows = "".join(f"{START + 60 * (2 + index)},a,0\n" for index in range(zero_count - 1))
    write_file(directory, "quarter.csv", format_csv(0, 1) + rows, age_s)
    assert list_codes(read_all_files(site)) == ["source_waiting"]
    write_file(directory, "quarter.csv", format_csv(7), age_s - 1)
    read_all_files(site)
    wall_clock.now = START + 1000
    for _ in range(9):
        site.run_poll()
    assert len(site.get_flows()) == 1 + stored_count
