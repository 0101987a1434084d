"""A {{since}} source at a feed that sends correct readings. Arguments select cases."""

import json
import time
from urllib.parse import parse_qsl, urlsplit

from support import base, pulls, run_selected_cases

HOUR_S, DAY_S = 3600, 86_400


class Feed:
    """Has a record per minute and detector, from `start` until its clock, except in `hole`."""

    def __init__(self, region, start):
        self.start, self.offset_s, self.hole = start, 0, range(0)
        self.empty_status, self.failure_count, self.delay_s = 200, 0, 0
        self.max_row_count = None  # it sends the newest
        self.lag_s = 60  # of its newest record
        self.grid_s = 1  # to which it extends each range
        self.requests = []  # the range in minutes, and the status
        self.url = region.start_http_server(lambda handler: self.answer_request(handler))

    def list_flows(self, start=0, end=2**40):
        times = range(self.start, int(min(end, time.time() + self.offset_s - self.lag_s)), 60)
        times = [t for t in times if t >= start and t not in self.hole]
        return {(t, d): t // 60 % 50 for t in times for d in "abc"}

    def answer_request(self, handler):
        query = {name: int(text) for name, text in parse_qsl(urlsplit(handler.path).query)}
        start, end = (query[name] // self.grid_s * self.grid_s for name in ("from", "to"))
        flows = self.list_flows(start, end + self.grid_s)
        status = 503 if self.failure_count > 0 else 200 if flows else self.empty_status
        self.failure_count -= 1
        self.requests.append(((query["to"] - query["from"]) // 60, status))
        time.sleep(self.delay_s)
        rows = [{"id": d, "time": t, "count": x, "valid": True} for (t, d), x in flows.items()]
        base.send_response(handler, json.dumps({"rows": rows[::-1][: self.max_row_count]}), status)


def start_site(region, feed, age_s, records="rows"):
    """Start it `age_s` in the past. The returned function sets that age for it and the feed."""

    def set_age(value_s):
        feed.offset_s = offsets[0] = -value_s

    offsets, variables = pulls.create_clock(region)
    path = region.write_file("m.toml", base.format_mapping("json", records=records))
    site, url = region.create_site(), feed.url + "/?from={{since:unix}}&to={{now:unix}}"
    site.save_source("feed", "--url", url, "--every", 5, "--mapping", path)
    set_age(age_s)
    site.start_and_wait(**variables)
    base.wait_until(site.export_flows, 60, "the first poll is not stored", 1)
    return site, set_age


def fail_until(feed, set_age, age_s):
    """The feed answers 503 until the clocks have `age_s`."""
    feed.failure_count = 1000
    set_age(age_s)
    count = len(feed.requests)
    base.wait_until(lambda: len(feed.requests) >= count + 2, 30, "the site does not poll")
    feed.failure_count, feed.requests = 0, []


def check_empty_range(region):
    """QY1: the feed answers 404 for a range without records, in the control 200.

    It is down for 6 hours, and has no records for 5 of them.
    """
    feed = Feed(region, base.get_past_time(6 * HOUR_S + 1800))
    feed.empty_status = 200 if base.IS_CONTROL else 404
    feed.hole = range(feed.start + HOUR_S, feed.start + 6 * HOUR_S)
    site, set_age = start_site(region, feed, 6 * HOUR_S)
    fail_until(feed, set_age, 0)
    flows = feed.list_flows()
    time.sleep(60)
    problems = site.list_problems("source")
    return problems, (
        f"{pulls.count_missing(site, flows)} readings are missing; {len(feed.requests)} requests "
        f"in 60 s, the last with these minutes and statuses: {feed.requests[-14:]}; {problems}"
    )


def check_limited_feed(region):
    """QY7: as QY1, but the feed sends at most 1,000 records, and is down for 30 hours."""
    feed = Feed(region, base.get_past_time(31 * HOUR_S))
    feed.empty_status, feed.max_row_count = 200 if base.IS_CONTROL else 404, 1000
    feed.hole = range(feed.start + 14 * HOUR_S, feed.start + 30 * HOUR_S + 1800)
    site, set_age = start_site(region, feed, 30 * HOUR_S)
    fail_until(feed, set_age, 0)
    flows = feed.list_flows(feed.start + HOUR_S)
    base.wait_until(lambda: not pulls.count_missing(site, flows), 50, period_s=3)
    count = pulls.count_missing(site, flows)
    return count, (
        f"{count} of {len(flows)} readings are missing; {feed.requests[:25]}; "
        f"{site.list_problems('source')}"
    )


def check_slow_feed(region):
    """QY2: replies take 1.1 s. Outages of 5 and 3 minutes precede one of 12 hours.

    The control has only the last.
    """
    feed = Feed(region, base.get_past_time(15 * HOUR_S))
    feed.delay_s = 1.1
    site, set_age = start_site(region, feed, 12 * HOUR_S + 480)
    for age_s in [] if base.IS_CONTROL else [12 * HOUR_S + 180, 12 * HOUR_S]:
        fail_until(feed, set_age, age_s)
        time.sleep(12)
    fail_until(feed, set_age, 0)
    flows = feed.list_flows(time.time() - 12 * HOUR_S)
    base.wait_until(lambda: not pulls.count_missing(site, flows), 45, period_s=3)
    count, minutes = pulls.count_missing(site, flows), [x[0] for x in feed.requests]
    return count or len(minutes) > 100, (
        f"{count} of {len(flows)} readings are missing; {len(minutes)} requests, with these "
        f"ranges in minutes: {minutes[:40]}; {site.list_problems('source')}"
    )


def count_requests(site, feed):
    time.sleep(20)
    minutes, problems = [x[0] for x in feed.requests], site.list_problems("source")
    return len(minutes) > 30, f"{len(minutes)} requests in 20 s: {minutes[-20:]}; {problems}"


def check_short_outage(region, feed):
    site, set_age = start_site(region, feed, 0)
    if not base.IS_CONTROL:
        fail_until(feed, set_age, 0)
    return count_requests(site, feed)


def check_late_feed(region):
    """QY5: the feed is 10 minutes late. Two polls fail, in the control none."""
    feed = Feed(region, base.get_past_time(3 * HOUR_S))
    feed.lag_s = 600
    return check_short_outage(region, feed)


def check_stalled_feed(region):
    """QY5: the feed has had no new record for 10 minutes. Two polls fail, in the control none."""
    feed = Feed(region, base.get_past_time(3 * HOUR_S))
    feed.hole = range(base.get_past_time(600), 2**40)
    return check_short_outage(region, feed)


def check_restart(region):
    """QY5: the site is down for 5 minutes, and the feed is 10 late. The control has no filter."""
    feed = Feed(region, base.get_past_time(3 * HOUR_S))
    feed.lag_s = 900
    site, _ = start_site(region, feed, 0, "rows" if base.IS_CONTROL else "rows[?valid]")
    site.kill_process()
    feed.lag_s, feed.requests = 600, []
    site.start_and_wait()
    return count_requests(site, feed)


def check_whole_days(region):
    """QY4: the feed sends whole days, as for {{since:%Y-%m-%d}}, and in the control exact ranges.

    It is down from 17:00 to 23:00.
    """
    age_s = int(time.time()) % DAY_S + HOUR_S
    feed = Feed(region, base.get_past_time(3 * DAY_S))
    feed.grid_s = 1 if base.IS_CONTROL else DAY_S
    site, set_age = start_site(region, feed, age_s + 6 * HOUR_S)
    fail_until(feed, set_age, age_s)
    time.sleep(40)
    minutes, problems = [x[0] for x in feed.requests], site.list_problems("source")
    return len(minutes) > 40, f"{len(minutes)} requests in 40 s: {minutes[:40]}; {problems}"


run_selected_cases(
    check_empty_range,
    check_slow_feed,
    check_whole_days,
    check_late_feed,
    check_stalled_feed,
    check_restart,
    check_limited_feed,
)
