"""A document with only some lanes of a detector never stores their sum as the whole reading."""

import json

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
    site.start_source(create_mapping(lane="lane", lane_count=2), directory=str(directory))
    read_all_files(site)
    assert site.get_flows() == {}


@needs_mosquitto
def test_message_per_lane_is_rejected_and_reported(site, tmp_path):
    with run_broker(tmp_path) as broker:
        site.start_source(create_mapping(lane="lane", lane_count=2), mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(format_lanes([0]), format_lanes([1]))
        poll = wait_until(lambda: (poll := site.run_poll()).results and poll)
    assert (list_codes(poll), site.get_flows()) == (["source_rows_rejected"], {})


def test_lane_column_is_refused_on_several_pages(site):
    def answer_request(request):
        lanes, link = ([2], None) if "next" in request.path else ([0, 1], '<?next>; rel="next"')
        rows = "".join(f"{START},a,{lane},5\n" for lane in lanes)
        return format_reply(f"time,station,lane,volume\n{rows}", Link=link)

    with run_feed_server(answer_request) as feed:
        site.start_source(url=feed.url, lane_column="lane", lane_count="all")
        assert (list_codes(site.run_poll()), site.get_flows()) == (["source_malformed"], {})


def test_first_document_with_two_of_four_lanes_is_not_stored(site):
    replies = iter([format_lanes([0, 1]), format_lanes([2, 3]), format_lanes(range(4), 1)])
    with run_feed_server(lambda _: format_reply(next(replies))) as feed:
        site.start_source(create_mapping(lane="lane", lane_count=4), url=feed.url)
        for _ in range(3):
            site.run_poll()
    assert site.get_flows() == {(1, "a"): 15}
