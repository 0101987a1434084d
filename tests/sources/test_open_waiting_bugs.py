"""Waiting rows and gaps are not lost when files are replaced, or a feed fails silently."""

import pytest

from splitcast.sources import held_documents, http_source
from tests.sources.test_directory_and_mqtt_sources import format_csv, read_all_files, write_file
from tests.sources.test_http_source import create_mapping, get_query, list_codes
from tests.sources.test_waiting_inputs import format_data, format_table
from tests.support.feed_servers import format_reply, run_feed_server
from tests.support.readings import START


@pytest.fixture
def directory(site, tmp_path):
    (directory := tmp_path / "in").mkdir()
    site.start_source(directory=str(directory))
    return directory


def run_several_polls(site):
    for _ in range(30):
        site.run_poll()


def test_waiting_records_of_a_replaced_file_are_stored(site, directory):
    for minute in range(2):
        write_file(directory, "measured.xml", format_data(5, minute), 9 - minute)
        read_all_files(site)
    write_file(directory, "sites.xml", format_table(), 1)
    site.wait_for_flows({(1, "a"): 5})
    run_several_polls(site)
    assert site.get_flows() == {(0, "a"): 5, (1, "a"): 5}


def test_waiting_records_of_a_removed_file_survive_a_restart(site, directory):
    write_file(directory, "measured.xml", format_data(5), 9)
    read_all_files(site)
    (directory / "measured.xml").unlink()
    site.start_source(directory=str(directory))
    assert list_codes(read_all_files(site)) == ["source_waiting"]
    write_file(directory, "sites.xml", format_table(), 1)
    site.wait_for_flows({(0, "a"): 5})
    assert not read_all_files(site).errors


def test_dropped_copy_is_reported_only_once_its_file_is_gone(site, directory, monkeypatch):
    monkeypatch.setattr(held_documents, "MAX_DOCUMENT_COUNT", 1)
    for minute in range(2):
        write_file(directory, f"{minute}.xml", format_data(5, minute), 9 - minute)
    assert list_codes(read_all_files(site)) == ["source_waiting"]
    (directory / "0.xml").unlink()
    assert "source_dropped" in list_codes(read_all_files(site))


@pytest.mark.parametrize(("first_minute", "is_stored"), [(2, True), (60, False)])
def test_future_rows_of_a_replaced_file_are_stored_or_reported(
    site, directory, wall_clock, first_minute, is_stored
):
    wall_clock.now = START
    for index in range(2):
        write_file(directory, "latest.csv", format_csv(5, first_minute + index), -index)
        poll = read_all_files(site)
    assert ("source_dropped" in list_codes(poll)) != is_stored
    wall_clock.now = START + 7200
    run_several_polls(site)
    assert len(site.get_flows()) == 1 + is_stored


def test_padding_after_a_waiting_row_is_not_stored_after_a_restart(site, directory, wall_clock):
    rows = "".join(f"{START + 60 * minute},a,{5 * (minute == 1)}\n" for minute in range(1, 15))
    write_file(directory, "hour.csv", format_csv(5) + rows, 0)
    for wall_clock.now in (START + 5, START + 1000):
        site.start_source(directory=str(directory))
        run_several_polls(site)
    assert site.get_flows() == {(0, "a"): 5, (1, "a"): 5}


def test_final_zeros_are_stored_although_the_uploader_has_a_late_clock(site, tmp_path):
    (directory := tmp_path / "late").mkdir()
    write_file(directory, "day.csv", format_csv(5) + f"{START + 3000},a,0\n", 0)
    site.start_source(directory=str(directory))
    read_all_files(site)
    assert site.get_flows() == {(0, "a"): 5, (50, "a"): 0}


def test_held_record_replaces_no_value_that_a_later_reply_has_repeated(site):
    replies = {"/table": format_table()}
    with run_feed_server(lambda request: format_reply(replies[request.path])) as feed:
        settings = {"url": f"{feed.url}/data", "table_url": f"{feed.url}/table"}
        site.start_source(**settings)
        for arguments in ((10, 0, 3), (11, 0, 4), (10, 0, 3), (1, 1, 3)):
            replies["/data"] = format_data(*arguments)
            site.run_poll()
        replies["/table"] = format_table(4)
        site.start_source(**settings)
        run_several_polls(site)
    assert site.get_flows() == {(0, "a"): 10, (1, "a"): 1}


def test_stored_file_of_an_old_record_version_does_not_wait_after_a_restart(site, directory):
    for version in range(1, 6):
        write_file(directory, "sites.xml", format_table(version), 20 - 2 * version)
        write_file(directory, f"{version}.xml", format_data(5, version, version), 19 - 2 * version)
        site.wait_for_flows({(version, "a"): 5})
    site.start_source(directory=str(directory))
    assert "source_waiting" not in list_codes(read_all_files(site))


def test_padding_after_a_row_that_has_waited_is_not_stored(site, directory, wall_clock):
    rows = "".join(f"{START + 60 * minute},a,{5 * (minute == 1)}\n" for minute in range(1, 15))
    write_file(directory, "hour.csv", format_csv(5) + rows, 0)
    for wall_clock.now in (START + 5, START + 65, START + 1000):
        run_several_polls(site)
    assert site.get_flows() == {(0, "a"): 5, (1, "a"): 5}


def fill_gap(site, wall_clock, clock_error_s=0, gap_replies=()):
    """Return the number of stored minutes, of 300. The first request after the outage fails."""

    def answer_request(request):
        query = {name: int(text) for name, text in get_query(request).items()}
        if replies := old_replies if START + 60 < query["until"] < end - 7200 else next_replies:
            return replies.pop()
        if query["since"] > query["until"]:
            return format_reply(status=400)
        times = range(max(query["since"], START), min(query["until"], end), 60)
        return format_reply("id,t,n\n" + "".join(f"a,{time},1\n" for time in times))

    next_replies, old_replies, end, wall_clock.now = (
        [],
        list(gap_replies),
        START + 18_000,
        START + 60,
    )
    with run_feed_server(answer_request) as feed:
        url = feed.url + "/?since={{since:unix}}&until={{now:unix}}"
        site.start_source(create_mapping(format="csv", records="@"), url=url, overlap=300)
        site.run_poll()
        wall_clock.now = end + clock_error_s
        next_replies.append(format_reply(status=503))
        site.run_polls(lambda poll: "source_behind" in list_codes(poll))
        wall_clock.now = end
        site.start_source(create_mapping(format="csv", records="@"), url=url, overlap=300)
        run_several_polls(site)
    return len(site.get_flows())


def test_source_continues_after_a_clock_that_was_ahead_is_corrected(site, wall_clock):
    assert fill_gap(site, wall_clock, clock_error_s=86_400) == 300


def test_empty_body_does_not_close_a_gap(site, wall_clock):
    assert fill_gap(site, wall_clock, gap_replies=[format_reply("")] * 5) == 300


def test_gap_closes_if_the_feed_sends_an_empty_body_for_a_window_without_readings(
    site, wall_clock, monkeypatch
):
    def answer_request(request):
        since, until = (int(text) for text in get_query(request).values())
        times = [x for x in range(since, until, 60) if not START + 60 < x < START + 18_000]
        return format_reply("id,t,n\n" * bool(times) + "".join(f"a,{x},1\n" for x in times))

    def has_caught_up(poll):
        wall_clock.now += 10
        return "source_behind" not in list_codes(poll)

    with run_feed_server(answer_request) as feed:
        url = feed.url + "/?since={{since:unix}}&until={{now:unix}}"
        site.start_source(create_mapping(format="csv", records="@"), url=url, overlap=300)
        wall_clock.now = START + 60
        site.run_poll()
        wall_clock.now = START + 18_060
        monkeypatch.setattr(http_source, "MAX_LIVE_BACKLOG_READING_COUNT", 0)
        site.start_source(create_mapping(format="csv", records="@"), url=url, overlap=300)
        assert "source_behind" in list_codes(site.run_poll())
        site.run_polls(has_caught_up)
