"""QB12: `splitcast feed` refuses a mapping's coarser period. QB13: A dry run ignores its key."""

import subprocess

from support import (
    IS_CONTROL,
    format_csv,
    format_mapping,
    get_past_time,
    run_cases,
    run_command,
    wait_until,
)

from splitcast.client import ApiError, Reading


def feed_coarser_mapping(region):
    site, start = region.create_site(), get_past_time(7200)
    path = region.write_file("a.csv", format_csv({(start + 300 * i, "a"): 50 for i in range(12)}))
    text = format_mapping("csv", 300, detector="detector_id", time="timestamp", value="flow")
    options = ["--mapping", region.write_file("map.toml", text)]
    options += ["--source-interval", 300] * IS_CONTROL
    command = ["splitcast", "cluster", "up", region.directory]
    cluster = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    region.cleanups += [cluster.wait, cluster.terminate]
    wait_until(site.get_status, 60, "the site has no status")
    arguments = "feed", region.directory, "--readings", path, "--speed", 10_000, *options
    result, count = run_command(*arguments, check=False), len(site.export_flows())
    return count != 60, f"{count} of 60 readings stored; {result.stderr.strip()[-70:]}"


def preview_conflicting_post(region):
    site, start, statuses = region.create_site(), get_past_time(7200), []
    site.start_and_wait()
    with site.create_client("write") as client:
        client.post_readings([Reading(start, "a", flow=1)], idempotency_key="first")
        key = "second" if IS_CONTROL else "first"
        for dry_run in (True, False):
            try:
                rows = [Reading(start, "a", flow=2)]
                client.post_readings(rows, idempotency_key=key, dry_run=dry_run)
                statuses.append(200)
            except ApiError as error:
                statuses.append(error.status)
    return statuses[0] != statuses[1], f"the dry run and the post get {statuses}"


run_cases(feed_coarser_mapping, preview_conflicting_post)
