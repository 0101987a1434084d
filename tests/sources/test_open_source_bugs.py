"""The open bugs of pulled sources, which docs/known-issues.md lists."""

import pytest

from tests.sources.test_directory_and_mqtt_sources import format_csv, read_all_files, write_file
from tests.sources.test_http_source import create_mapping
from tests.sources.test_pages import pull_csv_pages
from tests.sources.test_split_lanes import format_lanes
from tests.support.feed_servers import format_reply, needs_mosquitto, run_broker, run_feed_server
from tests.support.readings import START


@needs_mosquitto
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PS25: a retained message has no known age"
)
def test_retained_revision_is_stored_after_the_broker_has_lost_the_session(site, tmp_path):
    with run_broker(tmp_path) as broker:
        site.start_source(mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(format_csv(10), retain=True)
        site.wait_for_flows({(0, "a"): 10})
    with run_broker(tmp_path) as broker:
        broker.publish_messages(format_csv(11) + format_csv(1, 1).partition("\n")[2], retain=True)
        site.start_source(mqtt=broker.url)
        site.wait_for_flows({(1, "a"): 1})
    assert site.get_flows()[0, "a"] == 11


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="KJ19: the lanes are counted in one input"
)
def test_reply_that_omits_a_lane_gives_no_partial_sum(site):
    replies = iter([format_lanes([0, 1]), format_lanes([0], 1)])
    with run_feed_server(lambda _: format_reply(next(replies))) as feed:
        site.start_source(create_mapping(lane="lane", lane_count="all"), url=feed.url)
        for _ in range(2):
            site.run_poll()
    assert site.get_flows() == {(0, "a"): 3}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PS28: the time of a file's first read is not kept"
)
def test_restart_does_not_store_the_zeros_that_filled_a_file(site, tmp_path, wall_clock):
    (directory := tmp_path / "in").mkdir()
    write_file(directory, "day.csv", format_csv(5) + f"{START + 60},a,0\n{START + 300},a,0\n", -59)
    for wall_clock.now in (START + 59, START + 600):
        site.start_source(directory=str(directory))
        read_all_files(site)
    assert site.get_flows() == {(0, "a"): 5}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="QE13: an end text looks like an error text"
)
def test_text_after_the_only_csv_page_ends_the_pages(site):
    assert pull_csv_pages(site, [2], "No records found\n") == []
