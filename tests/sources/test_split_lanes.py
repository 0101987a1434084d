"""A document with only some lanes of a detector never stores their sum as the whole reading."""

import json

import pytest

from tests.sources.test_directory_and_mqtt_sources import read_all_files
from tests.sources.test_http_source import create_mapping, list_codes
from tests.support.cluster import wait_until
from tests.support.feed_servers import format_reply, needs_mosquitto, run_broker, run_feed_server
from tests.support.readings import START


def format_lanes(lanes, minute=0):
    rows = [{"id": "a", "t": START + 60 * minute, "lane": lane, "n": 1 << lane} for lane in lanes]
    return json.dumps({"rows": rows})


def test_file_per_lane_is_rejected(site, tmp_path):
    (directory := tmp_path / "in").mkdir()
    for lane in range(2):
        (directory / f"{lane}.json").write_text(format_lanes([lane]))
    site.start_source(create_mapping(lane="lane"), directory=str(directory))
    read_all_files(site)
    assert site.get_flows() == {}


@needs_mosquitto
def test_message_per_lane_is_rejected_and_reported(site, tmp_path):
    with run_broker(tmp_path) as broker:
        site.start_source(create_mapping(lane="lane"), mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(format_lanes([0]), format_lanes([1]))
        poll = wait_until(lambda: (poll := site.run_poll()).results and poll)
    assert (list_codes(poll), site.get_flows()) == (["source_rows_rejected"], {})


@pytest.mark.parametrize("lane_count", [None, "lanes || `2`"])
def test_lanes_of_the_last_hour_are_required_unless_their_count_is_stated(site, lane_count):
    documents = {0: [0, 1, 2] if lane_count is None else [1, 2], 1: [0, 1], 60: [0, 1], 61: [0, 1]}
    replies = iter([format_lanes(lanes, minute) for minute, lanes in documents.items()])
    with run_feed_server(lambda _: format_reply(next(replies))) as feed:
        site.start_source(create_mapping(lane="lane", lane_count=lane_count), url=feed.url)
        for _ in documents:
            site.run_poll()
    expected = {0: 7, 61: 3} if lane_count is None else {0: 6, 1: 3, 60: 3, 61: 3}
    assert site.get_flows() == {(minute, "a"): flow for minute, flow in expected.items()}


def test_lane_column_is_refused_on_several_pages(site):
    def answer_request(request):
        lanes, link = ([2], None) if "next" in request.path else ([0, 1], '<?next>; rel="next"')
        rows = "".join(f"{START},a,{lane},5\n" for lane in lanes)
        return format_reply(f"time,station,lane,volume\n{rows}", Link=link)

    with run_feed_server(answer_request) as feed:
        site.start_source(url=feed.url, lane_column="lane")
        assert (list_codes(site.run_poll()), site.get_flows()) == (["source_malformed"], {})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="FD1: the first document looks whole")
def test_first_document_with_two_of_four_lanes_is_not_stored(site):
    replies = iter([format_lanes([0, 1]), format_lanes([2, 3])])
    with run_feed_server(lambda _: format_reply(next(replies))) as feed:
        site.start_source(create_mapping(lane="lane"), url=feed.url)
        for _ in range(2):
            site.run_poll()
    assert site.get_flows() in ({}, {(0, "a"): 15})
