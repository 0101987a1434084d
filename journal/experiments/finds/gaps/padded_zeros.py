"""Padding and measured zeros are confused. Arguments select cases."""

import time
from email.utils import formatdate

from support import base, pulls, run_selected_cases

OPTIONS = "--source-interval", 60


def create_table(end, padding_end):
    """Return the flows of detector a for the hour before `end`, and the text with padding."""
    flows = {(t, "a"): 1 + t // 60 % 9 for t in range(end - 3600, end, 60)}
    return flows, base.format_csv(flows | {(t, "a"): 0 for t in range(end, padding_end, 60)})


def check_other_publisher(region):
    """QT9: a second publisher's clock is ahead, and its file has a measured 0 of detector b.

    In the control, the first publisher's table has no padding.
    """
    site, directory = region.create_site("ab"), region.root / "uploads"
    now = base.get_past_time(0, 60)
    pulls.write_upload(directory, "a.csv", create_table(now, now + 7200 * (not base.IS_CONTROL))[1])
    site.save_source("feed", "--directory", directory, *OPTIONS)
    site.start_and_wait()
    base.wait_until(site.export_flows, 30, "the table is not stored")
    time.sleep((55 - time.time()) % 60)
    flows = {(base.get_past_time(0, 60), "b"): 0}
    pulls.write_upload(directory, "b.csv", base.format_csv(flows))
    time.sleep(15)
    count = pulls.count_missing(site, flows)
    return count, f"{count} measured zero is missing; {site.list_problems('source')}"


def serve_table(region, site, text, write_time, delay_s=0):
    def answer_request(handler):
        time.sleep(delay_s)
        headers = [("Last-Modified", formatdate(write_time, usegmt=True))]
        base.send_response(handler, text, headers=headers)

    site.save_source(
        "feed", "--url", region.start_http_server(answer_request), "--every", 5, *OPTIONS
    )
    site.start_and_wait()
    base.wait_until(site.export_flows, 30, "the table is not stored")
    time.sleep(3)
    return site.export_flows()


def check_expired_padding(region):
    """QT8: the padding of a stopped publisher has ended. In the control it has not."""
    end = base.get_past_time(7200, 60)
    flows, text = create_table(end, end + (9000 if base.IS_CONTROL else 7000))
    site = region.create_site("a")
    count = len(serve_table(region, site, text, end + 5).keys() - flows.keys())
    return count, f"{count} zeros of the padding are stored; {site.list_problems('source')}"


def check_slow_reply(region):
    """QT10: a 0 is written 1 s after its end. A reply takes 3 s, in the control 0 s."""
    end = base.get_past_time(600, 60)
    flows, text = create_table(end - 60, end + 7200)
    flows[end - 60, "a"] = 0
    site = region.create_site("a")
    serve_table(region, site, text, end + 1, 0 if base.IS_CONTROL else 3)
    count = pulls.count_missing(site, flows)
    return count, f"{count} measured zero is missing; {site.list_problems('source')}"


run_selected_cases(check_other_publisher, check_expired_padding, check_slow_reply)
