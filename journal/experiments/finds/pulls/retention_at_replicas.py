"""No find: at three replicas, expired readings stay expired through a failover and a restore.

Each feed keeps all of its 108 days. The retention is 10 days. --control has neither fault.
"""

import time

from support import base, connect_publisher, count_missing, create_clock, write_upload

SPAN_S, SPAN_COUNT = 6 * 86400, 18


def check_retention(region):
    options = "--site-replicas", "s1", 3, "--history-days", 7
    site, drop = region.create_site(interval_s=3600, options=options), region.root / "drop"
    for path in {x.resolve() for x in region.directory.rglob("site.toml") if "s1" in x.parts}:
        lines = [x for x in path.read_text().splitlines() if not x.startswith("retention_days")]
        path.write_text("\n".join(["retention_days = 10", *lines, ""]))
    flows, start = {key: {} for key in "abc"}, base.get_past_time(0, 3600)
    url = region.start_http_server(lambda x: base.send_response(x, base.format_csv(flows["a"])))
    region.start_broker()
    drop.mkdir()
    site.save_source("url", "--url", url, "--every", 1)
    site.save_source("drop", "--directory", drop)
    site.save_source("mqtt", "--mqtt", f"mqtt://127.0.0.1:{base.BROKER_PORT}/#")
    offsets, variables = create_clock(region)
    for server in region.servers:
        server.start_process(**variables)
    region.wait_for_subscriber()
    publisher, backup = connect_publisher(region), region.root / "backup.zip"

    def run_site_command(*arguments):
        settings = (f"{name}={value}" for name, value in variables.items())
        return base.run_tool("env", *settings, "splitcast", "site", *arguments, check=False)

    for first in range(start, end := start + SPAN_COUNT * SPAN_S, SPAN_S):
        offsets[0] = first + SPAN_S + 60 - int(time.time())
        new = {x: {(t, x): 5.0 + t % 7 for t in range(first, first + SPAN_S, 3600)} for x in "abc"}
        flows = {key: flows[key] | new[key] for key in flows}
        write_upload(drop, f"{first}.csv", base.format_csv(new["b"]))
        publisher.publish(str(first), base.format_csv(new["c"]), 1, True)
        expected = new["a"] | new["b"] | new["c"]
        base.wait_until(lambda x=expected: not count_missing(site, x), 40, f"the span {first}")
        if first == start:
            run_site_command("backup", site.directory, backup).check_returncode()

    def count_expired():
        limit = base.format_time(end - 12 * 86400)
        exports = (run_site_command("export", x.directory, "--end", limit) for x in region.servers)
        return [max(export.stdout.count("\n") - 1, 0) for export in exports]

    offsets[1] += 3700
    base.wait_until(lambda: not any(count_expired()), 70, "the retention pass", 3)
    if not base.IS_CONTROL:
        print(run_site_command("restore", site.directory, backup, "--readings-only").stdout)
        for server in region.servers:
            server.kill_process()
            server.start_process(**variables)
            time.sleep(8)
    time.sleep(10)
    counts, missing_count = count_expired(), count_missing(site, expected)
    return any(counts) or missing_count, f"expired but exported: {counts}; {missing_count} missing"


base.run_cases(check_retention)
