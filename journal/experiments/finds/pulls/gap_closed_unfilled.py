"""QE1 to QE3: a {{since}} source loses the readings of an outage, which release 0.7.0 stores."""

import time
from urllib.parse import parse_qsl, urlsplit

from support import base, count_missing

OUTAGE_S, MAX_ROW_COUNT = 8 * 3600, 600


class Feed:
    """Has a reading per minute of 3 detectors, from 30 minutes before the outage until `end`."""

    def __init__(self, region):
        now = base.get_past_time(60, 60)
        times = range(now - OUTAGE_S - 1800, now, 60)
        self.flows = {(t, d): float(t // 60 % 50) for t in times for d in "abc"}
        self.end, self.max_row_count, self.replies = now - OUTAGE_S, None, []
        self.url = region.start_http_server(lambda handler: self.answer_request(handler))

    def answer_request(self, handler):
        """`replies` has a status and a body for each next request, or None for a normal reply."""
        since = int(dict(parse_qsl(urlsplit(handler.path).query)).get("since", 0))
        rows = [x for x in self.flows.items() if since <= x[0][0] < self.end]
        reply = self.replies.pop(0) if self.replies else None
        status, body = reply or (200, base.format_csv(dict(rows[: self.max_row_count])))
        base.send_response(handler, body, status)


def start_outage(region, feed, *options, query="?since={{since:unix}}"):
    """Let the site store the readings before the outage. A larger overlap reaches back to them."""
    site, options = region.create_site(), ("--url", f"{feed.url}/{query}", "--every", 2, *options)
    site.save_source("feed", *options, "--overlap", 2 * OUTAGE_S)
    site.start_process()
    base.wait_until(lambda: len(site.export_flows()) == 90, 60, "the first poll is not stored")
    site.kill_process()
    site.save_source("feed", *options)
    feed.end = time.time()
    return site


def check_gap(site, feed):
    site.start_and_wait()
    base.wait_until(lambda: not count_missing(site, feed.flows), 30, period_s=2)
    missing_count = count_missing(site, feed.flows)
    problems = site.list_problems("source")
    return missing_count, f"{missing_count} of {len(feed.flows)} readings missing; {problems}"


def lose_rows_beyond_limit(region):
    """QE1: the feed sends its oldest 600 rows from `since`. Its first reply is a 503."""
    site = start_outage(region, feed := Feed(region))
    feed.max_row_count, feed.replies = MAX_ROW_COUNT, [] if base.IS_CONTROL else [(503, "")]
    return check_gap(site, feed)


def lose_gap_to_error_page(region):
    """QE2: after a 503 and a good reply, one reply is an error text with the status 200."""
    mapping = base.format_mapping("csv", detector="detector_id", time="timestamp", value="flow")
    path = region.write_file("mapping.toml", mapping)
    site = start_outage(region, feed := Feed(region), "--mapping", path)
    feed.replies = [(503, ""), None, (503 if base.IS_CONTROL else 200, "Database timeout\n")]
    return check_gap(site, feed)


def lose_gap_after_adding_since(region):
    """QE3: the operator adds {{since}} to the URL, in order to fill the gap."""
    query = "?since={{since:unix}}&a=1" if base.IS_CONTROL else ""
    site = start_outage(region, feed := Feed(region), query=query)
    site.save_source("feed", "--source", "feed", "--url", feed.url + "/?since={{since:unix}}")
    return check_gap(site, feed)


base.run_cases(lose_rows_beyond_limit, lose_gap_to_error_page, lose_gap_after_adding_since)
