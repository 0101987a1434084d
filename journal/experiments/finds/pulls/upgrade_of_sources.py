"""Upgrades of a 0.7.0 site with sources. With --control, the site keeps that release."""

import contextlib
import time

from paho.mqtt import publish
from support import (
    base,
    correct_flows,
    count_missing,
    create_clock,
    use_former_release,
    write_upload,
)

START = base.get_past_time(4 * 3600, 3600)


def use_next_release():
    return use_former_release() if base.IS_CONTROL else contextlib.nullcontext()


def ignore_old_files(region):
    """QE4: nothing has expired. After the upgrade, a file with readings of two years ago comes."""
    times = range(START - 35 * 86400, START, 900)
    drop, recent = region.root / "drop", {(t, d): 5.0 + t % 7 for t in times for d in "abc"}
    old = {(START - 730 * 86400 + 900 * i, "a"): 7.0 for i in range(10)}
    with use_former_release():
        site = region.create_site(interval_s=900)
        write_upload(drop, "recent.csv", base.format_csv(recent))
        site.save_source("drop", "--directory", drop)
        offsets, variables = create_clock(region)
        site.start_and_wait(**variables)
        base.wait_until(lambda: not count_missing(site, recent), 30, "recent.csv is not stored")
        time.sleep(5)
        offsets[1] += 3700  # the site has run for an hour, so a retention pass is due
        time.sleep(25)
        site.kill_process()
    with use_next_release():
        site.start_and_wait()
        write_upload(drop, "old.csv", base.format_csv(old))
        base.wait_until(lambda: not count_missing(site, old), 15, period_s=2)
        count = count_missing(site, old)
        return count, f"{count} of 10 old readings missing; {site.list_problems('source')}"


def shift_local_times(region):
    """QE5: the publisher writes Z after local times, and the mapping states their zone."""
    mapping = base.format_mapping(
        "csv", time_format="%Y-%m-%dT%H:%M:%SZ", time_zone="America/Bogota"
    )
    start, drop = START - 6 * 3600, region.root / "drop"
    expected = {(start + 60 * i, "a"): float(i % 97) for i in range(480)}
    rows = (f"{base.format_time(t - 5 * 3600)},{d},{v}\n" for (t, d), v in expected.items())
    with use_former_release():
        site = region.create_site()
        write_upload(drop, "day.csv", "time,id,count\n" + "".join(rows))
        path = region.write_file("mapping.toml", mapping)
        site.save_source("drop", "--directory", drop, "--mapping", path)
        site.start_and_wait()
        base.wait_until(lambda: not count_missing(site, expected), 30, "day.csv is not stored")
        correct_flows(site, {(start, "a"): 200.0})
        expected[start, "a"] = 200.0
        site.kill_process()
    with use_next_release():
        site.start_and_wait()
        base.wait_until(lambda: site.export_flows() != expected, 12, period_s=2)
        flows = site.export_flows()
    count = len(flows.items() - expected.items())
    return count, f"{count} wrong readings; the correction to 200 is now {flows[start, 'a']}"


def keep_corrections(region):
    """No find: each transport has sent whole values or parts, with revisions."""
    drop, expected = region.root / "drop", {}

    def format_rows(detector, count, period_s=60):
        return base.format_csv({(t, detector): count for t in range(START, START + 600, period_s)})

    def publish_rows(text):
        publish.single("t", text, 1, True, "127.0.0.1", base.BROKER_PORT)

    bodies = [format_rows("a", 4, 30)]
    url = region.start_http_server(lambda handler: base.send_response(handler, bodies[-1]))
    region.start_broker()
    with use_former_release():
        site = region.create_site("abcd", options=("--site-replicas", "s1", 3))
        site.save_source(
            "url", "--url", url + "/?s={{since}}", "--every", 1, "--source-interval", 30
        )
        write_upload(drop, "1.csv", format_rows("b", 4, 30), START + 700)
        site.save_source("drop", "--directory", drop, "--source-interval", 30)
        site.save_source("mqtt", "--mqtt", f"mqtt://127.0.0.1:{base.BROKER_PORT}/t")
        for server in region.servers:
            server.start_process()
        region.wait_for_subscriber()
        publish_rows(format_rows("c", 8))
        base.wait_until(lambda: len(site.export_flows()) == 30, 60, "first values")
        bodies.append(format_rows("a", 5, 30))
        write_upload(drop, "2.csv", format_rows("b", 5, 30), START + 800)
        publish_rows(format_rows("c", 10))
        base.wait_until(lambda: {*site.export_flows().values()} == {10}, 30, "revisions")
        correct_flows(site, {(START, detector): 77.0 for detector in "abc"})
        span = "--start", base.format_time(START + 60), "--end", base.format_time(START + 120)
        base.run_command("site", "delete", site.directory, *span, "--yes")
        time.sleep(2)
        expected = site.export_flows()
        base.run_command("site", "backup", site.directory, backup := region.root / "backup.zip")
        for server in region.servers:
            server.kill_process()
    with use_next_release():
        for server in region.servers:
            server.start_process()
        region.wait_for_subscriber(2)
        time.sleep(6)
        base.run_command("site", "restore", site.directory, backup, "--readings-only")
        time.sleep(6)
        counts = [len(x.export_flows().items() ^ expected.items()) for x in region.servers]
    return any(counts), f"{len(expected)} readings; differences by replica: {counts}"


base.run_cases(ignore_old_files, shift_local_times, keep_corrections)
