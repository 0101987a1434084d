"""A feed with history fills any gap, in pieces, while its live readings are stored."""

import json
import random
from itertools import count

import pytest

from splitcast.sources import catch_up, http_pages
from splitcast.sources.polls import SourceError
from splitcast.sources.window_length import WindowLength
from tests.sources.test_http_source import create_mapping, get_query, list_codes
from tests.support.feed_servers import format_reply, run_feed_server
from tests.support.readings import START

PAGE_SIZE, OUTAGE_MINUTE_COUNT = 7, 300
LANES = {"lane": "lane", "lane_count": "all"}


@pytest.fixture
def feed(wall_clock, monkeypatch):
    """It has two lanes of each minute, ordered by lane. A poll may have 5 pages."""

    def answer_request(request):
        query = {name: int(text) for name, text in get_query(request).items()}
        if reply := feed.intercept_request(query):
            return reply
        end = min(query.get("until", wall_clock.now), wall_clock.now)
        times = range(max(query["since"], START), end, 60)
        rows = [{"id": "a", "t": t, "lane": x, "n": 1 + x} for x in feed.lanes for t in times]
        rows = rows[query["offset"] :]
        return format_reply(json.dumps({"rows": rows[:PAGE_SIZE], "more": len(rows) > PAGE_SIZE}))

    for module in (http_pages, catch_up):
        monkeypatch.setattr(module, "MAX_PAGE_COUNT", 5)
    with run_feed_server(answer_request) as feed:
        feed.intercept_request, feed.lanes, wall_clock.now = lambda _: None, [0], START + 300
        yield feed


def start_source(site, feed, query="&until={{now:unix}}", **fields):
    url = feed.url + "/?since={{since:unix}}&offset={{offset}}" + query
    site.start_source(create_mapping(next_page="more", **fields), url=url, overlap=300)


def list_flows(flow=1, start=0):
    return {(minute, "a"): flow for minute in range(start, 5 + OUTAGE_MINUTE_COUNT)}


@pytest.mark.parametrize("fields", [{}, LANES])
@pytest.mark.parametrize("query", ["", "&until={{now:unix}}", "&nonce={{now:unix}}"])
def test_backlog_beyond_the_limits_is_stored_after_the_live_readings(
    site, feed, wall_clock, query, fields
):
    feed.lanes, flow = ([0, 1], 3) if fields else ([0], 1)
    start_source(site, feed, query, **fields)
    site.run_poll()
    wall_clock.now += 60 * OUTAGE_MINUTE_COUNT
    poll = site.wait_for_flows(list_flows(flow, OUTAGE_MINUTE_COUNT))
    assert (list_codes(poll), len(site.get_flows())) == (["source_behind"], 10)
    site.run_poll()
    start_source(site, feed, query, **fields)
    site.run_polls(lambda poll: not poll.errors)
    assert site.get_flows() == list_flows(flow)


def test_finished_windows_are_not_requested_after_a_restart(site, feed, wall_clock):
    start_source(site, feed)
    site.run_poll()
    wall_clock.now += 60 * OUTAGE_MINUTE_COUNT
    site.wait_for_flows(list_flows(start=100))
    site.run_polls(lambda poll: poll.progress)
    start_source(site, feed)
    feed.requests.clear()
    site.wait_for_flows(list_flows())
    ends = {int(get_query(request)["until"]) for request in feed.requests} - {wall_clock.now}
    assert all(end <= START + 60 * 105 for end in ends)


@pytest.mark.parametrize(
    "reply", [format_reply(status=500), format_reply('{"error": {"code": 500}}')], ids=range(2)
)
def test_failing_window_holds_up_no_other_and_is_requested_again(site, feed, wall_clock, reply):
    start_source(site, feed)
    site.run_poll()
    wall_clock.now += 60 * OUTAGE_MINUTE_COUNT
    feed.intercept_request = lambda x: x["since"] < START + 60 * 280 < x["until"] and reply
    assert "source_behind" in list_codes(site.wait_for_flows({(10, "a"): 1}))
    feed.intercept_request = lambda _: None
    site.wait_for_flows(list_flows())


@pytest.mark.parametrize("query", ["", "&until={{now:unix}}"])
@pytest.mark.parametrize("error_page", [None, "Database timeout\n", "<html>\n<body>\n</html>\n"])
def test_gap_is_not_closed_by_a_limited_reply_or_an_error_page(site, wall_clock, query, error_page):
    def answer_request(request):
        times = {name: int(text) for name, text in get_query(request).items()}
        if failures:
            return failures.pop()
        if times["since"] < wall_clock.now - 900 and error_pages:
            return format_reply(error_pages.pop())
        times = range(max(times["since"], START), times.get("until", wall_clock.now), 60)
        return format_reply("id,t,n\n" + "".join(f"a,{time},1\n" for time in times[:40]))

    wall_clock.now, failures, error_pages = START + 300, [], [error_page] * bool(error_page)
    with run_feed_server(answer_request) as feed:
        url = feed.url + "/?since={{since:unix}}" + query
        site.start_source(create_mapping(format="csv", records="@"), url=url, overlap=300)
        site.run_poll()
        wall_clock.now += 60 * OUTAGE_MINUTE_COUNT
        failures.append(format_reply(status=503))
        site.run_polls(lambda poll: not poll.errors)
    assert site.get_flows() == list_flows()


def fill_limited_gap(
    site,
    wall_clock,
    select_rows,
    query="&until={{now:unix}}",
    hour_count=30,
    overlap=3600,
    **fields,
):
    """Return the poll that shows the outcome, and the number of missing readings.

    `select_rows` may return an HTTP status instead of rows.
    """

    def answer_request(request):
        times = {name: int(text) for name, text in get_query(request).items()}
        start, end = -(-max(times["since"], START) // 60) * 60, times.get("until", wall_clock.now)
        rows = select_rows([(time, name) for time in range(start, end, 60) for name in "ab"])
        if isinstance(rows, int):
            return format_reply(status=rows)
        return format_reply("t,id,n\n" + "".join(f"{time},{name},1\n" for time, name in rows))

    wall_clock.now = START + 300
    with run_feed_server(answer_request) as feed:
        url = feed.url + "/?since={{since:unix}}" + query
        site.start_source(
            create_mapping(**{"format": "csv", "records": "@"} | fields), url=url, overlap=overlap
        )
        site.run_poll()
        wall_clock.now += int(3600 * hour_count)
        first_poll = site.run_poll()
        for _ in range(120):
            poll = site.run_poll()
            progress = site.service.read_saved_source("feed").state.progress
            if progress.timestamp >= wall_clock.now - 60 and not progress.gaps:
                break
    assert not site.service.read_saved_source("feed").state.progress.gaps
    return poll if query else first_poll, 2 * int(5 + 60 * hour_count) - len(site.get_flows())


@pytest.mark.parametrize("status", [400, 504])
def test_window_shrinks_at_a_feed_that_fails_for_long_ranges(site, wall_clock, status):
    poll, missing_count = fill_limited_gap(
        site, wall_clock, lambda rows: status if len(rows) > 720 else rows
    )
    assert (poll.errors, missing_count) == ([], 0)


@pytest.mark.parametrize("hour_count", [6, 12])
@pytest.mark.parametrize(
    "order", [lambda x: -x[0], lambda x: x[::-1], lambda x: (x[1], -x[0])], ids=range(3)
)
def test_gap_is_filled_in_any_order_of_a_limited_reply(site, wall_clock, order, hour_count):
    poll, missing_count = fill_limited_gap(
        site, wall_clock, lambda rows: sorted(rows, key=order)[:500], hour_count=hour_count
    )
    assert (poll.errors, missing_count) == ([], 0)


@pytest.mark.parametrize("fields", [{"where": "id != 'x'"}, {"records": "[@] | [?id != 'x']"}])
def test_gap_is_filled_if_the_mapping_omits_some_of_the_limited_rows(site, wall_clock, fields):
    def select_rows(rows):
        rows = sorted(rows, key=lambda row: row[::-1])
        omitted = [(time, "x") for time, _ in rows[: len(rows) // 30]]
        return [*omitted, *rows][:500]

    assert fill_limited_gap(site, wall_clock, select_rows, hour_count=12, **fields)[1] == 0


@pytest.mark.parametrize("hour_count", [0.05, 1])
def test_gap_is_filled_if_a_regular_poll_almost_reaches_the_limit(site, wall_clock, hour_count):
    def select_rows(rows):
        return sorted(rows, key=lambda row: row[::-1])[:14]

    assert (
        fill_limited_gap(site, wall_clock, select_rows, hour_count=hour_count, overlap=300)[1] == 0
    )


@pytest.mark.parametrize(("status", "last_number"), [(403, 2), (403, 4), (429, 2)])
@pytest.mark.parametrize("order", [lambda x: -x[0], lambda x: x[::-1]], ids=range(2))
def test_refused_window_does_not_let_a_limited_reply_close_the_gap(
    site, wall_clock, status, last_number, order
):
    def select_rows(rows):
        return (
            status if 2 <= next(request_numbers) <= last_number else sorted(rows, key=order)[:500]
        )

    request_numbers = count()
    assert fill_limited_gap(site, wall_clock, select_rows, hour_count=12)[1] == 0


def test_live_polls_resume_at_a_feed_that_refuses_the_backlog(site, wall_clock):
    def select_rows(rows):
        return 400 if len(rows) > 14 else rows

    assert fill_limited_gap(site, wall_clock, select_rows, hour_count=0.05, overlap=300)[1] == 0


def test_window_grows_back_after_errors_although_the_replies_are_slow():
    length = WindowLength(3600, 60)
    for _ in range(5):
        length.observe_failure(SourceError("source_unreachable", ""), length.seconds)
    for _ in range(7):
        length.observe_success(is_quick=False)
    assert length.seconds == 3600


def test_rows_that_no_request_can_select_are_reported(site, wall_clock):
    poll, _ = fill_limited_gap(site, wall_clock, lambda rows: rows[-200:], "", 2)
    assert list_codes(poll) == ["source_dropped"]


@pytest.mark.parametrize("update_s", [60, 300, 3600])
def test_healthy_feed_gets_one_request_per_poll(site, wall_clock, update_s):
    def answer_request(request):
        since, until = map(int, get_query(request).values())
        return format_reply("t,id,n\n" + "".join(f"{x},a,1\n" for x in range(since, until, 60)))

    with run_feed_server(answer_request) as feed:
        url = feed.url + "/?since={{since:unix}}&until={{now:unix}}"
        site.start_source(create_mapping(format="csv", records="@"), url=url, overlap=300)
        for index in range(12):
            feed.requests[:] = feed.requests * (index > 4)  # the first two updates are checked
            wall_clock.now += update_s
            assert not site.run_polls(lambda poll: poll.is_whole_feed).errors
    assert len(feed.requests) == 8


@pytest.mark.parametrize("is_xml", [False, True])
def test_error_in_the_usual_envelope_does_not_close_a_gap(site, wall_clock, is_xml):
    def answer_request(request):
        since, until = map(int, get_query(request).values())
        rows = [{"id": "a", "t": time, "n": 1} for time in range(max(since, START), until, 60)]
        if failures and (until < wall_clock.now or len(failures) == 3):
            return failures.pop()
        elements = "".join('<row id="{id}" t="{t}" n="{n}"/>'.format_map(row) for row in rows)
        text = f"<reply><code>0</code><rows>{elements}</rows></reply>"
        return format_reply(text if is_xml else json.dumps({"code": 0, "rows": rows}))

    wall_clock.now, failures = START + 300, []
    with run_feed_server(answer_request) as feed:
        url = feed.url + "/?since={{since:unix}}&until={{now:unix}}"
        flow = {"value": "@n", "unit": "veh/interval"}
        fields = {
            "format": "xml",
            "records": "//row",
            "detector": "@id",
            "time": "@t",
            "flow": flow,
        }
        site.start_source(create_mapping(**fields if is_xml else {}), url=url, overlap=300)
        site.run_poll()
        wall_clock.now += 60 * OUTAGE_MINUTE_COUNT
        error = "<reply><code>500</code></reply>" if is_xml else '{"code": 500, "rows": null}'
        failures += [format_reply(error)] * 2 + [format_reply(status=503)]
        site.run_polls(lambda poll: not poll.errors)
    assert site.get_flows() == list_flows()


def test_since_that_is_added_later_follows_the_newest_reading(site, feed, wall_clock):
    site.start_source(create_mapping(), url=f"{feed.url}/?since={START}&offset=0")
    site.run_poll()
    wall_clock.now += 60 * OUTAGE_MINUTE_COUNT
    start_source(site, feed)
    site.wait_for_flows(list_flows())


def test_feed_that_refuses_a_past_now_is_requested_with_the_present(site, feed, wall_clock):
    start_source(site, feed, "&nonce={{now:unix}}")
    site.run_poll()
    wall_clock.now += 60 * OUTAGE_MINUTE_COUNT
    feed.intercept_request = lambda x: x["nonce"] != wall_clock.now and format_reply(status=403)
    site.wait_for_flows(list_flows())


def test_restore_after_a_start_requests_the_gap_since_the_backup(site, feed, wall_clock):
    start_source(site, feed)
    site.run_poll()
    backup = site.copy_store()
    wall_clock.now += 60 * OUTAGE_MINUTE_COUNT
    site.replace_store()
    start_source(site, feed)
    poll = site.run_poll()
    site.restore_store(backup)
    assert site.store_message(site.create_message(poll)).is_conflict  # which restarts the source
    start_source(site, feed)
    site.wait_for_flows(list_flows())


def test_missing_end_is_requested_although_a_larger_reply_follows(site, wall_clock):
    def select_rows(rows):
        """It shortens each range to 3 hours, and each long reply has more records than the last."""
        rows = [row for row in rows if row[0] < rows[0][0] + 3 * 3600]
        extra_count = next(extra_counts) if len(rows) == 360 else 0
        return rows + [(rows[0][0], f"x{index}") for index in range(extra_count)]

    extra_counts = count()
    assert fill_limited_gap(site, wall_clock, select_rows, hour_count=30, overlap=300)[1] == 0


def test_gap_closes_at_a_feed_that_refuses_a_range_without_records(site, wall_clock):
    def select_rows(rows):
        return [row for row in rows if not 3600 <= row[0] - START < 4 * 3600] or 404

    _, missing_count = fill_limited_gap(site, wall_clock, select_rows, hour_count=7, overlap=300)
    assert missing_count == 2 * 180


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="QY7: two refusals end the windows of a catch-up"
)
def test_gap_beyond_a_refused_range_is_filled_at_a_feed_with_a_limit(site, wall_clock):
    def select_rows(rows):
        return [row for row in rows if not 8 * 3600 <= row[0] - START < 24 * 3600][-500:] or 404

    assert fill_limited_gap(site, wall_clock, select_rows, overlap=300)[1] == 2 * 16 * 60


@pytest.mark.parametrize("share", [1.0, 0.8])
def test_doubtful_replies_leave_the_window_at_half_of_the_overlap(share):
    length = WindowLength(3600, 60)
    length.observe_doubt(180, is_quick=False, is_tie=True, share=share)
    assert length.seconds == 3600
    for _ in range(9):
        length.observe_doubt(length.seconds, is_quick=False, is_tie=True, share=share)
    assert length.seconds == 1800


@pytest.mark.parametrize("seed", range(12))
def test_catch_up_ends_and_is_complete_at_any_feed(site, wall_clock, seed):
    """A feed may be late, have a hole, send whole days or limit its rows, and fails twice."""

    def answer_request(request):
        since, until = map(int, get_query(request).values())
        if failures:
            return failures.pop()
        if kind == "days":
            since, until = since // 86400 * 86400, (until // 86400 + 1) * 86400
        rows = [(x, key) for key in "ab" for x in list_times() if since <= x < until]
        rows = (rows[::-1] if seed % 2 else rows)[: 300 if kind == "limit" else None]
        if kind == "404" and not rows:
            return format_reply(status=404)
        return format_reply("t,id,n\n" + "".join(f"{x},{key},1\n" for x, key in rows))

    def list_times():
        times = range(START - 7200, wall_clock.now - delay_s, 60)
        return [x for x in times if not START + 600 <= x < START + 600 + hole_s]

    generator, kind = random.Random(seed), ("plain", "days", "limit", "404")[seed % 4]
    delay_s, hole_s = generator.choice([0, 600, 1800]), generator.choice([0, 1800, 9000])
    mapping = create_mapping(format="csv", records=generator.choice(["@", "[@] | [?id]"]))
    wall_clock.now, failures = START, []
    with run_feed_server(answer_request) as feed:
        url = feed.url + "/?since={{since:unix}}&until={{now:unix}}"
        site.start_source(mapping, url=url)
        site.run_poll()
        wall_clock.now += generator.choice([300, 1200, 7200, 36_000])
        wall_clock.now += (hole_s + delay_s + 600) * (kind == "404")  # until live polls succeed
        failures += [format_reply(status=503)] * generator.choice([0, 2])
        if generator.random() < 0.5:
            site.start_source(mapping, url=url)
        for _ in range(3):
            site.run_polls(lambda poll: poll.is_whole_feed)
        while site.service.read_saved_source("feed").state.progress.gaps:
            site.run_poll()
            assert len(feed.requests) < (100 if kind == "limit" else 40)
    expected = {((x - START) // 60, key) for x in list_times() for key in "ab" if x >= START - 3600}
    assert not expected - site.get_flows().keys()
