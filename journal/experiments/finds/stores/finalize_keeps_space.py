"""QF1: `site finalize` frees nothing of a large post, or of an interrupted import.

--control stores the same readings with an import that completes.
"""

import signal
import zipfile

from support import (
    DAY_S,
    IS_CONTROL,
    build_readings,
    create_region,
    encode_csv,
    format_time,
    get_current_minute,
    run_script,
    start_process,
    wait_until,
)

MAX_KEPT_SHARE = 0.25


def measure_store(site, name):
    """Return the size of the compacted store in a backup."""
    with zipfile.ZipFile(site.create_backup(name)) as archive:
        return archive.getinfo("state/readings/data.mdb").file_size


def check_large_post(site, end):
    readings = build_readings(site.detector_ids, end - 3 * DAY_S, end)
    if IS_CONTROL:
        site.import_readings(readings)
    else:
        site.start()
        site.post_readings(readings)
        site.stop()
    before = measure_store(site, "post-before.zip")
    span = "--start", format_time(end - 3 * DAY_S), "--end", format_time(end)
    site.run_command("delete", *span, "--yes")
    output = site.run_command("finalize", "--yes").stdout.strip()
    return before, measure_store(site, "post-after.zip"), output


def check_interrupted_import(site, end):
    path, data = site.work_directory / "large.csv", site.directory / "state/readings/data.mdb"
    path.write_text(encode_csv(build_readings(site.detector_ids, end - 90 * DAY_S, end)))
    process = start_process([site.program, "site", "import", site.directory, path], site.log_path)
    while not IS_CONTROL and process.poll() is None:
        if data.exists() and data.stat().st_size > 3 << 20:
            process.send_signal(signal.SIGINT)
            break
    process.wait()
    (change,) = wait_until(site.list_changes)
    assert change["is_unfinished"] != IS_CONTROL
    before = measure_store(site, "import-before.zip")
    site.run_command("undo", change["change_id"])
    output = site.run_command("finalize", "--yes").stdout.strip()
    return before, measure_store(site, "import-after.zip"), output


def check_finalization(directory):
    _, (first, second) = create_region(directory, 2, 60)
    end = get_current_minute() - DAY_S
    results = {
        "deleted post": check_large_post(first, end),
        "undone import": check_interrupted_import(second, end),
    }
    assert not first.export_readings() and not second.export_readings()
    return any(after > MAX_KEPT_SHARE * before for before, after, _ in results.values()), "; ".join(
        f"{name}: {before:,} bytes became {after:,} ({output})"
        for name, (before, after, output) in results.items()
    )


run_script(check_finalization)
