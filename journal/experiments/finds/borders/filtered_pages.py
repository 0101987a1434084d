"""QP8: a page whose records all fail the filter in `records` ends a reply with {{page}}.

The feed has 4 pages of 10 stations. The site's stations are on pages 1, 3 and 4.
In the control, the same condition is the mapping's `where`.
"""

import json
from urllib.parse import urlsplit

from support import base, pulls

OWN_INDEXES, PAGE_SIZE = (1, 2, 25, 26, 31), 10


def check_filtered_pages(region):
    timestamp = base.get_past_time(120, 60)
    records = [
        {
            "id": f"d{x}",
            "kind": "loop" if x in OWN_INDEXES else "bike",
            "time": timestamp,
            "count": 7,
        }
        for x in range(4 * PAGE_SIZE)
    ]

    def serve_page(handler):
        start = (int(urlsplit(handler.path).query.removeprefix("page=")) - 1) * PAGE_SIZE
        base.send_response(handler, json.dumps({"rows": records[start : start + PAGE_SIZE]}))

    keys = {"records": "rows[?kind == 'loop']"}
    keys = {"records": "rows", "where": "kind == 'loop'"} if base.IS_CONTROL else keys
    path = region.write_file("map.toml", base.format_mapping("json", **keys))
    url = region.start_http_server(serve_page) + "/?page={{page}}"
    site = region.create_site([f"d{index}" for index in OWN_INDEXES])
    result = site.save_source("feed", "--url", url, "--every", 1, "--mapping", path, check=False)
    if "move the condition to where" in result.stderr and not base.IS_CONTROL:
        return False, "the source is refused with a remedy"
    site.start_and_wait()
    expected = {(timestamp, f"d{index}"): 7 for index in OWN_INDEXES}
    base.wait_until(site.export_flows, 30, "the first page is not stored")
    base.wait_until(lambda: not pulls.count_missing(site, expected), 10)
    count = pulls.count_missing(site, expected)
    return count, f"{count} of {len(expected)} readings are missing; {site.list_problems('source')}"


base.run_cases(check_filtered_pages)
