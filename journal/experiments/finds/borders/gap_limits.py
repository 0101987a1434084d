"""QP1, QP2, QP10 and QP15: a {{since}} source does not fill a gap. Arguments select cases."""

import json
import time
from urllib.parse import parse_qsl, urlsplit

from support import base, pulls, run_selected_cases

OUTAGE_S = 30 * 3600


class Feed:
    """Has a reading per minute of 3 detectors, from 30 minutes before the outage until `end`."""

    def __init__(self, region, outage_s=OUTAGE_S):
        now = base.get_past_time(60, 60)
        times = range(now - outage_s - 1800, now, 60)
        self.flows = {(t, d): float(t // 60 % 50) for t in times for d in "abc"}
        self.end, self.outage_s, self.requests = now - outage_s, outage_s, []
        self.max_range_s = self.max_row_count = None
        self.error_status, self.sort_key, self.envelope, self.replies = 400, None, {}, {}
        self.format_document = json.dumps
        self.url = region.start_http_server(lambda handler: self.answer_request(handler))

    def answer_request(self, handler):
        query = {name: int(text) for name, text in parse_qsl(urlsplit(handler.path).query)}
        start, end = query["from"], query["to"]
        self.requests.append(round((end - start) / 3600))
        if self.max_range_s and end - start > self.max_range_s:
            base.send_response(handler, "the range is too long", self.error_status)
            return
        cells = [x for x in self.flows if start <= x[0] < min(end, self.end)]
        cells = sorted(cells, key=self.sort_key)[: self.max_row_count]
        rows = [{"timestamp": t, "detector_id": d, "flow": self.flows[t, d]} for t, d in cells]
        reply = self.replies.pop(self.requests[-1], None)  # by the range in hours
        status, document = reply or (200, self.envelope | {"readings": rows})
        base.send_response(handler, self.format_document(document), status)


def start_outage(region, feed, *options):
    """Let the site store the readings before the outage. A larger overlap reaches back to them."""
    url = feed.url + "/?from={{since:unix}}&to={{now:unix}}"
    site, options = region.create_site(), ("--url", url, "--every", 2, *options)
    site.save_source("feed", *options, "--overlap", 2 * feed.outage_s)
    site.start_process()
    base.wait_until(lambda: len(site.export_flows()) == 90, 60, "the first poll is not stored")
    site.kill_process()
    site.save_source("feed", *options)
    feed.end, feed.requests = time.time(), []
    return site


def check_gap(site, feed, timeout_s):
    site.start_and_wait()
    base.wait_until(lambda: not pulls.count_missing(site, feed.flows), timeout_s, period_s=5)
    count, hours = pulls.count_missing(site, feed.flows), [x for x in feed.requests if x > 1]
    return count, (
        f"{count} of {len(feed.flows)} readings are missing; requested ranges in hours: "
        f"{hours}; {site.list_problems('source')}"
    )


def check_refused_range(region, status=400):
    """QP1: the feed answers 400 to a range of over 6 hours. In the control it has no limit."""
    site = start_outage(region, feed := Feed(region))
    feed.max_range_s, feed.error_status = None if base.IS_CONTROL else 6 * 3600, status
    return check_gap(site, feed, 70)


def check_gateway_timeout(region):
    """QP1: the feed's gateway answers 504 to such a range."""
    return check_refused_range(region, 504)


def check_newest_rows(region, sort_key=lambda cell: -cell[0]):
    """QP2: the feed sends its newest 1,000 rows of a range. In the control, the oldest."""
    site = start_outage(region, feed := Feed(region, 8 * 3600))
    feed.max_row_count, feed.sort_key = 1000, None if base.IS_CONTROL else sort_key
    return check_gap(site, feed, 20)


def check_rows_by_detector(region):
    """QP2: the feed sorts its rows by detector and time, and sends the first 1,000."""
    return check_newest_rows(region, lambda cell: cell[::-1])


def format_xml(document):
    def format_element(name, value):
        if isinstance(value, list):
            return "".join(format_element(name, item) for item in value)
        text = "".join(map(format_element, value, value.values())) if type(value) is dict else value
        return "" if value is None else f"<{name}>{text}</{name}>"

    return format_element("response", document)


def check_error_envelope(region, is_xml=False):
    """QP10: after a 503, the error for one window has the status 200 and the feed's usual keys.

    In the control, that error has one further key.
    """
    keys = {"detector": "detector_id", "time": "timestamp", "value": "flow"}
    keys["records"] = "//readings" if is_xml else "readings"
    path = region.write_file("map.toml", base.format_mapping("xml" if is_xml else "json", **keys))
    feed = Feed(region, 8 * 3600)
    feed.envelope = {"code": 0, "message": "ok"}
    feed.format_document = format_xml if is_xml else json.dumps
    site = start_outage(region, feed, "--mapping", path)
    error = {"code": 500, "message": "database timeout", "readings": None}
    error |= {"trace": 1} if base.IS_CONTROL else {}
    feed.replies = {9: (503, {}), 5: (200, error)}
    return check_gap(site, feed, 20)


def check_xml_error_envelope(region):
    """QP15: the same in XML."""
    return check_error_envelope(region, is_xml=True)


run_selected_cases(
    check_refused_range,
    check_gateway_timeout,
    check_newest_rows,
    check_rows_by_detector,
    check_error_envelope,
    check_xml_error_envelope,
)
