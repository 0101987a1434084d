"""QB5: A reply without a length that is cut short counts as whole, and its ETag hides the rest."""

import json
import time

from support import (
    IS_CONTROL,
    format_csv,
    format_time,
    get_past_time,
    run_cases,
    send_response,
    wait_until,
)

START = get_past_time(7200)
FLOWS = {(START + 60 * index, key): index % 20 for index in range(60) for key in "abc"}


def pull_truncated_reply(region, text, length):
    """The first reply ends after `length` bytes. That of the control has a Content-Length."""
    statuses = []

    def serve_document(handler):
        if handler.headers["If-None-Match"] == '"1"':
            statuses.append(304)
            return send_response(handler, "", 304)
        handler.send_response(200)
        handler.send_header("ETag", '"1"')
        if IS_CONTROL:
            handler.send_header("Content-Length", len(text))
        handler.end_headers()
        handler.wfile.write((text if statuses else text[:length]).encode())
        statuses.append(200)

    site = region.create_site()
    site.save_source("feed", "--url", region.start_http_server(serve_document), "--every", 1)
    site.start_and_wait()
    wait_until(lambda: len(statuses) >= 6, 60, "the site does not poll")
    time.sleep(1)
    count = len(site.export_flows())
    return count < len(FLOWS), (
        f"{count} of {len(FLOWS)} stored after {statuses}; problems {site.list_problems('source')}"
    )


def pull_json_lines(region):
    rows = (
        {"timestamp": format_time(t), "detector_id": d, "flow": v} for (t, d), v in FLOWS.items()
    )
    return pull_truncated_reply(region, "".join(f"{json.dumps(row)}\n" for row in rows), 4096)


def pull_csv(region):
    text = format_csv(FLOWS)
    return pull_truncated_reply(region, text, text.index("\n", 1500) + 1)


run_cases(pull_json_lines, pull_csv)
