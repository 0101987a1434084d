"""QE13 to QE15: finds in the fix 84b28571 of QE1 to QE12."""

import time
from urllib.parse import parse_qsl, urlsplit

from support import base, connect_publisher, correct_flows, count_missing, write_upload

START = base.get_past_time(3600)


def refuse_last_csv_page(region):
    """QE13: each page has a title row with its number. The last page has no rows."""
    flows = {(START + 60 * i, "a"): 5.0 for i in range(10)}

    def serve_page(handler):
        number = int(dict(parse_qsl(urlsplit(handler.path).query))["page"])
        title = "Counts" if base.IS_CONTROL else f"Counts (page {number})"
        rows = dict(list(flows.items())[5 * (number - 1) : 5 * number])
        base.send_response(handler, f"{title}\n{base.format_csv(rows)}")

    site, url = region.create_site(), region.start_http_server(serve_page) + "/?page={{page}}"
    mapping = base.format_mapping("csv", detector="detector_id", time="timestamp", value="flow")
    path = region.write_file("mapping.toml", f"header_rows = 2\n{mapping}")
    site.save_source("feed", "--url", url, "--every", 1, "--mapping", path)
    site.start_and_wait()
    base.wait_until(lambda: not count_missing(site, flows), 15, period_s=2)
    count = count_missing(site, flows)
    return count, f"{count} of 10 readings missing; {site.list_problems('source')}"


def replace_rewritten_file(region):
    """QE14: PS15, where the newest file has replaced one of the same name."""
    site, drop, cell = region.create_site(), region.root / "drop", (START, "a")

    def upload_flow(name, flow, minute):
        marker = {(START + 60 * minute, "b"): 1.0}
        write_upload(drop, name, base.format_csv({cell: flow} | marker), START + 600 + minute)
        base.wait_until(lambda: not count_missing(site, marker), 30, f"{name} is not stored")

    drop.mkdir()
    site.save_source("drop", "--directory", drop, "--source-interval", 60)
    site.start_and_wait()
    upload_flow("today.csv", 10, 1)
    upload_flow("other.csv" if base.IS_CONTROL else "today.csv", 10, 3)
    upload_flow("late.csv", 11, 2)
    first = site.export_flows()[cell]
    correct_flows(site, {cell: 77})
    site.kill_process()
    site.start_and_wait()
    time.sleep(6)
    last = site.export_flows()[cell]
    return (first, last) != (10, 77), f"10 is stored as {first}; after a restart, 77 is {last}"


def drop_zero_counts(region):
    """QE15: the feed's clock is 2 minutes ahead. A message has both halves of an empty minute."""
    site, count = region.create_site(), 1 if base.IS_CONTROL else 0
    region.start_broker()
    url = f"mqtt://127.0.0.1:{base.BROKER_PORT}/t"
    site.save_source("loops", "--mqtt", url, "--source-interval", 30)
    site.start_and_wait()
    region.wait_for_subscriber()
    publisher, start = connect_publisher(region), base.get_past_time(-70, 60)
    for detector_id, flow in (("a", count), ("b", 3)):
        parts = {(start + offset_s, detector_id): flow for offset_s in (0, 30)}
        publisher.publish("t", base.format_csv(parts), qos=1)
    base.wait_until(lambda: site.export_flows().get((start, "b")), 120, "b is not stored", 2)
    flow = site.export_flows().get((start, "a"))
    return flow != 2 * count, f"the flow {2 * count} is stored as {flow}"


base.run_cases(refuse_last_csv_page, replace_rewritten_file, drop_zero_counts)
