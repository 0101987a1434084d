"""A {{since}} source at a feed with limits or a short fault. Arguments select cases."""

import json
import random
import time
from urllib.parse import parse_qsl, urlsplit

from support import base, pulls, run_selected_cases


class Feed:
    """Has a record per minute and detector, from 30 minutes before the outage until `end`."""

    def __init__(self, region, outage_s, detector_ids="abc", invalid_share=0.0):
        now, generator = base.get_past_time(60, 60), random.Random(1)
        times = range(now - outage_s - 1800, now, 60)
        records = [{"id": d, "time": t, "count": t // 60 % 50} for t in times for d in detector_ids]
        self.records = [x | {"valid": generator.random() >= invalid_share} for x in records]
        self.flows = {(x["time"], x["id"]): x["count"] for x in self.records if x["valid"]}
        self.end, self.outage_s, self.detector_ids = now - outage_s, outage_s, detector_ids
        self.max_range_s = self.max_row_count = self.max_served_s = None
        self.ranges_s, self.delay_s, self.sort_field = [], 0, "time"
        self.statuses, self.is_descending = {}, False  # the errors by the request's number
        self.url = region.start_http_server(lambda handler: self.answer_request(handler))

    def answer_request(self, handler):
        query = {name: int(text) for name, text in parse_qsl(urlsplit(handler.path).query)}
        start, end = query["from"], query["to"]
        self.ranges_s.append(end - start)
        if status := self.statuses.get(len(self.ranges_s)):
            return base.send_response(handler, "try again", status)
        if self.max_range_s and end - start > self.max_range_s:
            return base.send_response(handler, "the range is too long", 400)
        time.sleep(self.delay_s)
        end = min(end, start + self.max_served_s) if self.max_served_s else end
        rows = [x for x in self.records if start <= x["time"] < min(end, self.end)]
        rows.sort(key=lambda x: x[self.sort_field], reverse=self.is_descending)
        rows = rows[: self.max_row_count]
        return base.send_response(handler, json.dumps({"rows": rows}))


def start_outage(region, feed, every_s=2):
    """Let the site store the readings before the outage. A larger overlap reaches back to them."""
    mapping = base.format_mapping("json", records="rows", where="valid")
    url = feed.url + "/?from={{since:unix}}&to={{now:unix}}"
    options = "--url", url, "--every", every_s, "--mapping", region.write_file("m.toml", mapping)
    site = region.create_site(feed.detector_ids)
    site.save_source("feed", *options, "--overlap", 2 * feed.outage_s + 7200)
    site.start_process()
    base.wait_until(site.export_flows, 60, "the first poll is not stored")
    time.sleep(1)
    site.kill_process()
    site.save_source("feed", *options)
    feed.end, feed.ranges_s = time.time(), []
    return site


def check_gap(site, feed, timeout_s):
    site.start_and_wait()
    base.wait_until(lambda: not pulls.count_missing(site, feed.flows), timeout_s, period_s=3)
    count, minutes = pulls.count_missing(site, feed.flows), [x // 60 for x in feed.ranges_s]
    return count, (
        f"{count} of {len(feed.flows)} readings are missing; {len(minutes)} requests, with these "
        f"ranges in minutes: {minutes[:45]}; {site.list_problems('source')}"
    )


def check_filtered_rows(region):
    """QT1: 1,000 records, by detector, of which `where` omits 3%. The control omits none."""
    feed = Feed(region, 30 * 3600, "abcdef", 0 if base.IS_CONTROL else 0.03)
    site = start_outage(region, feed)
    feed.max_row_count, feed.sort_field = 1000, "id"
    return check_gap(site, feed, 25)


def check_tight_row_limit(region):
    """QT2: 1,000 records, by detector, of which a regular poll needs 915. In the control, 610."""
    feed = Feed(region, 4 * 3600, "abcdefghijklmno"[: 10 if base.IS_CONTROL else 15])
    site = start_outage(region, feed)
    feed.max_row_count, feed.sort_field = 1000, "id"
    return check_gap(site, feed, 25)


def check_short_outage(region):
    """QT4: the feed refuses ranges of over 75 minutes. The outage has 20, and in the control 5."""
    site = start_outage(region, feed := Feed(region, 300 if base.IS_CONTROL else 1200))
    feed.max_range_s = 75 * 60
    return check_gap(site, feed, 150)


def check_window_after_errors(region):
    """QT5: a reply takes 1.1 s, and 5 windows get 503. In the control none does."""
    site = start_outage(region, feed := Feed(region, 12 * 3600), 120)
    feed.delay_s = 1.1
    # The first live poll fails, so that the backlog becomes a gap.
    feed.statuses = dict.fromkeys([1] if base.IS_CONTROL else [1, 4, 5, 6, 7, 8], 503)
    return check_gap(site, feed, 130)


def check_one_refusal(region):
    """QT11: the feed sends its newest 1,000 records. One window gets 429, in the control 503."""
    site = start_outage(region, feed := Feed(region, 30 * 3600), 10)
    feed.max_row_count, feed.is_descending = 1000, True
    feed.statuses = {2: 503 if base.IS_CONTROL else 429}
    return check_gap(site, feed, 30)


def check_three_refusals(region):
    """QT11: three requests in a row get 403, as from a firewall's rate limit. The control: 503."""
    site = start_outage(region, feed := Feed(region, 30 * 3600), 30)
    feed.max_row_count, feed.is_descending = 1000, True
    feed.statuses = dict.fromkeys([2, 3, 4], 503 if base.IS_CONTROL else 403)
    return check_gap(site, feed, 45)


def check_shortened_range(region):
    """QT17: the feed sends only the first 4 hours of a range, and lacks more of its newer records.

    In the control, it lacks none.
    """
    feed = Feed(region, 30 * 3600, "abcdef")
    if not base.IS_CONTROL:
        generator, count = random.Random(1), len(feed.records)
        feed.records = [x for i, x in enumerate(feed.records) if generator.random() > i / count / 5]
        feed.flows = {(x["time"], x["id"]): x["count"] for x in feed.records}
    site = start_outage(region, feed, 10)
    feed.max_served_s, feed.statuses = 4 * 3600, {1: 503}
    return check_gap(site, feed, 25)


run_selected_cases(
    check_filtered_rows,
    check_tight_row_limit,
    check_short_outage,
    check_window_after_errors,
    check_one_refusal,
    check_three_refusals,
    check_shortened_range,
)
