"""QL1 and QL2: an error text ends the pages of a CSV feed. Arguments select cases."""

from urllib.parse import parse_qsl, urlsplit

from support import base, pulls, run_selected_cases

OUTAGE_S, PAGE_SIZE = 8 * 3600, 70
END_TEXT, ERROR_TEXT = "No records found\n", "Database timeout\n"


class Feed:
    """Has a reading per minute and detector, sorted by detector. The site has missed OUTAGE_S."""

    def __init__(self, region):
        now = base.get_past_time(60, 60)
        times = range(now - OUTAGE_S - 1800, now, 60)
        self.flows = {(t, d): t // 60 % 50 for d in "abc" for t in times}
        self.end, self.get_failure = now - OUTAGE_S, lambda *_: None
        url = region.start_http_server(lambda handler: self.answer_request(handler))
        url += "/?since={{since:unix}}&until={{now:unix}}&page={{page}}"
        mapping = base.format_mapping("csv", detector="detector_id", time="timestamp", value="flow")
        options = "--url", url, "--every", 2, "--mapping", region.write_file("map.toml", mapping)
        self.site = region.create_site()
        self.site.save_source("feed", *options, "--overlap", 2 * OUTAGE_S)
        self.site.start_process()
        base.wait_until(self.site.export_flows, 60, "the first poll is not stored")
        self.site.kill_process()
        self.site.save_source("feed", *options, "--overlap", 1800, "--every", 30)
        self.end = now

    def answer_request(self, handler):
        query = {key: int(text) for key, text in parse_qsl(urlsplit(handler.path).query)}
        since, until = query["since"], min(query["until"], self.end)
        rows = [item for item in self.flows.items() if since <= item[0][0] < until]
        rows = dict(rows[(query["page"] - 1) * PAGE_SIZE :][:PAGE_SIZE])
        reply = self.get_failure(query, rows) or (base.format_csv(rows) if rows else END_TEXT, 200)
        base.send_response(handler, *reply)

    def check_readings(self):
        self.site.start_and_wait()
        base.wait_until(lambda: not pulls.count_missing(self.site, self.flows), 45, period_s=2)
        count, problems = pulls.count_missing(self.site, self.flows), self.site.list_problems("so")
        return count, f"{count} of {len(self.flows)} readings are missing; {problems}"


def check_error_after_short_page(region):
    """QL1: four requests for the gap fail, from the end page of a window. The control has a 503."""
    feed, live_failures = Feed(region), [("", 503)]
    failures = [(ERROR_TEXT, 503 if base.IS_CONTROL else 200)] * 4

    def get_failure(query, rows):
        if live_failures:  # the site then requests the gap in windows
            return live_failures.pop()
        is_failing = len(failures) < 4 or (query["until"] - query["since"] > 3600 and not rows)
        return failures.pop() if is_failing and failures else None

    feed.get_failure = get_failure
    return feed.check_readings()


def check_error_of_deep_pages(region):
    """QL2: the feed cannot answer for a page after the 15th. The control has a 503."""
    feed, failure = Feed(region), (ERROR_TEXT, 503 if base.IS_CONTROL else 200)
    feed.get_failure = lambda query, _: failure if query["page"] > 15 else None
    return feed.check_readings()


run_selected_cases(check_error_after_short_page, check_error_of_deep_pages)
