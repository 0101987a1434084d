"""Zeros that fill the rest of a table are no readings, even if its publisher then stops."""

from email.utils import formatdate

import pytest

from tests.sources.test_directory_and_mqtt_sources import read_all_files, write_file
from tests.support.feed_servers import format_reply, run_feed_server
from tests.support.readings import START


def format_hour(flows, period_s=60):
    """`flows` are those of the first periods."""
    flows = [*flows, *[0] * (3600 // period_s - len(flows))]
    rows = (f"{START + period_s * x},a,{flow},{period_s}\n" for x, flow in enumerate(flows))
    return "timestamp,detector_id,flow,period_s\n" + "".join(rows)


@pytest.fixture(params=["directory", "url"])
def publish_table(request, site, tmp_path, wall_clock):
    """Return a function that writes the table `elapsed_s` after START, or only lets time pass."""

    def answer_request(_):
        text, write_time = versions[-1]
        date, modified = (formatdate(x - 500, usegmt=True) for x in (wall_clock.now, write_time))
        return format_reply(text, Date=date, Last_Modified=modified)

    def publish_table(elapsed_s, text=None, restarts=False):
        wall_clock.now = START + elapsed_s
        if restarts or not versions:
            site.start_source(**settings)
        if text:
            versions.append((text, wall_clock.now))
            write_file(directory, "hour.csv", text, -elapsed_s)
        read_all_files(site)

    (directory := tmp_path / "in").mkdir()
    with run_feed_server(answer_request) as feed:
        location = feed.url if request.param == "url" else str(directory)
        versions, settings = [], {request.param: location}
        yield publish_table


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("minute_count", [0, 20, 58, 59])
def test_publisher_that_stops_leaves_no_zeros(site, publish_table, minute_count, restarts):
    publish_table(5, format_hour([]))
    publish_table(60 * minute_count + 10, format_hour([5] * minute_count), restarts)
    for elapsed_s in (60 * minute_count + 200, 3600, 9000):
        publish_table(max(elapsed_s, 60 * minute_count + 200), None, restarts)
    assert site.get_flows() == {(minute, "a"): 5 for minute in range(minute_count)}


@pytest.mark.parametrize("period_s", [30, 60])
def test_zeros_that_had_ended_at_the_upload_are_stored(site, publish_table, period_s):
    part_count = 60 // period_s
    for elapsed_s, minute_count in ((65, 1), (602, 10), (3602, 60)):
        publish_table(elapsed_s, format_hour([5] * part_count, period_s))
        zeros = {(minute, "a"): 0 for minute in range(1, minute_count)}
        assert site.get_flows() == {(0, "a"): 5 * part_count} | zeros


def test_end_times_that_had_passed_at_the_upload_are_stored(site, publish_table):
    text = format_hour([1, 5, 6]).replace("timestamp", "end_time")
    for elapsed_s in (125, 130):
        publish_table(elapsed_s, text)
    assert site.get_flows() == {(-1, "a"): 1, (0, "a"): 5, (1, "a"): 6}


def test_table_that_is_first_read_after_its_end_leaves_no_zeros(site, tmp_path, wall_clock):
    headers = {"Date": formatdate(wall_clock.now), "Last_Modified": formatdate(START + 130)}
    with run_feed_server(lambda _: format_reply(format_hour([5, 6]), **headers)) as feed:
        site.start_source(url=feed.url)
        site.run_poll()
    assert site.get_flows() == {(0, "a"): 5, (1, "a"): 6}


def test_slow_reply_is_judged_as_of_its_arrival(site, wall_clock):
    def answer_request(_):
        wall_clock.now = START + 122
        return format_reply(format_hour([5]))

    wall_clock.now = START + 118
    with run_feed_server(answer_request) as feed:
        site.start_source(url=feed.url)
        site.run_poll()
    assert site.get_flows() == {(0, "a"): 5, (1, "a"): 0}


def test_padding_of_one_table_omits_no_zero_of_another(site, publish_table):
    publish_table(65, format_hour([5]))
    publish_table(115, f"timestamp,detector_id,flow\n{START},b,3\n{START + 60},b,0\n")
    assert site.get_flows() == {(0, "a"): 5, (0, "b"): 3, (1, "b"): 0}


def test_running_count_of_a_padded_table_is_stored(site, publish_table):
    publish_table(90, format_hour([5, 2]))
    publish_table(150, format_hour([5, 4, 1]))
    publish_table(9000)
    assert site.get_flows() == {(0, "a"): 5, (1, "a"): 4, (2, "a"): 1}
