"""QJ5 and QJ6: a {{since}} source loses a gap, or stops. Arguments select cases."""

import sys
import time
from urllib.parse import parse_qsl, urlsplit

from support import base, pulls

OUTAGE_S = 8 * 3600


class Feed:
    """Has a reading per minute. It refuses a request whose start is after its end."""

    def __init__(self, region, *options):
        now = base.get_past_time(60, 60)
        self.flows = {(t, "a"): t // 60 % 50 for t in range(now - OUTAGE_S - 1800, now, 60)}
        self.end, self.replies, self.delay_s, self.request_count = now - OUTAGE_S, [], 0, 0
        self.gap_replies = []
        url = region.start_http_server(lambda handler: self.answer_request(handler))
        url += "/?since={{since:unix}}&until={{now:unix}}"
        self.site, options = region.create_site(), ("--url", url, "--every", 2, *options)
        self.site.save_source("feed", *options, "--overlap", 2 * OUTAGE_S)
        self.site.start_process()
        base.wait_until(self.site.export_flows, 60, "the first poll is not stored")
        self.site.kill_process()
        self.site.save_source("feed", *options)
        self.end, self.request_count = now, 0

    def answer_request(self, handler):
        """`replies` are for the next requests, and `gap_replies` for those of old windows."""
        query = {key: int(text) for key, text in parse_qsl(urlsplit(handler.path).query)}
        since, until = query["since"], min(query["until"], self.end)
        text = base.format_csv({x: n for x, n in self.flows.items() if since <= x[0] < until})
        replies = self.gap_replies if until < self.end - 7200 else self.replies
        reply = replies.pop(0) if replies else None
        status, body = reply or ((400, "") if since > query["until"] else (200, text))
        self.request_count += 1
        time.sleep(self.delay_s)
        base.send_response(handler, body, status)

    def check_readings(self):
        base.wait_until(lambda: not pulls.count_missing(self.site, self.flows), 40, period_s=2)
        count, problems = pulls.count_missing(self.site, self.flows), self.site.list_problems("so")
        return count, f"{count} of {len(self.flows)} readings are missing; {problems}"


def check_corrected_clock(region):
    """QJ5: the site starts with a clock that is a day ahead. In the control, the clock is right."""
    feed, (offsets, variables) = Feed(region), pulls.create_clock(region)
    feed.replies, feed.delay_s, offsets[0] = [(503, "")], 1, 0 if base.IS_CONTROL else 86_400
    feed.site.start_process(**variables)
    base.wait_until(lambda: feed.request_count >= 3, 60, "no third request", period_s=0.05)
    offsets[0] = 0
    time.sleep(5)
    feed.site.kill_process()  # not even a restart helps
    feed.site.start_and_wait()
    return feed.check_readings()


def check_empty_body(region):
    """QJ6: one request for the gap gets the status 200 without a body. The control has a 503."""
    mapping = base.format_mapping("csv", detector="detector_id", time="timestamp", value="flow")
    feed = Feed(region, "--mapping", region.write_file("mapping.toml", mapping))
    feed.replies, feed.gap_replies = [(503, "")], [(503 if base.IS_CONTROL else 200, "")]
    feed.site.start_and_wait()
    return feed.check_readings()


CASES = check_corrected_clock, check_empty_body
base.run_cases(*([x for x in CASES if x.__name__ in sys.argv] or CASES))
