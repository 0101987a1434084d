"""QE6 to QE8: what a directory source stores, and writes, beyond what its feed has measured."""

import shutil
import time

from support import base, count_missing, write_upload


def start_site(region, detector_ids="abc"):
    site, drop = region.create_site(detector_ids), region.root / "drop"
    drop.mkdir()
    site.save_source("drop", "--directory", drop)
    site.start_and_wait()
    return site, drop


def store_placeholders(region):
    """QE6: the day's file has 0 for the minutes that are yet to come. Then the uploads stop."""
    site, drop = start_site(region)
    now = base.get_past_time(0, 60)
    measured = {(t, "a"): 20.0 for t in range(now - 1800, now, 60)}
    future = {} if base.IS_CONTROL else {(t, "a"): 0 for t in range(now + 120, now + 3600, 60)}
    write_upload(drop, "today.csv", base.format_csv(measured | future))
    base.wait_until(lambda: not count_missing(site, measured), 30, "today.csv is not stored")
    time.sleep(now + 125 - time.time())
    extra = site.export_flows().items() - measured.items()
    return extra, f"readings after the last upload: {extra}"


def hide_revision_after_restore(region):
    """QE7: the store has gone back to before a revision, and a newer backup is restored."""
    site, drop = start_site(region)
    start = base.get_past_time(3600)
    first, revised = ({(start + 60 * i, "a"): x for i in range(10)} for x in (10.0, 11.0))
    write_upload(drop, "1.csv", base.format_csv(first))
    base.wait_until(lambda: not count_missing(site, first), 30, "1.csv is not stored")
    site.kill_process()
    shutil.copytree(site.directory, snapshot := region.root / "snapshot", ignore=ignore_sockets)
    site.start_and_wait()
    write_upload(drop, "2.csv", base.format_csv(revised))
    base.wait_until(lambda: not count_missing(site, revised), 30, "2.csv is not stored")
    base.run_command("site", "backup", site.directory, backup := region.root / "backup.zip")
    site.kill_process()
    shutil.rmtree(site.directory)
    snapshot.rename(site.directory)
    if not base.IS_CONTROL:
        arguments = "site", "restore", site.directory, backup, "--readings-only"
        print(base.run_command(*arguments, check=False).stdout)  # 1 reports differences
    site.start_and_wait()
    base.wait_until(lambda: not count_missing(site, revised), 15, period_s=2)
    return count_missing(
        site, revised
    ), f"the feed has 11; stored: {set(site.export_flows().values())}"


def ignore_sockets(directory, names):
    return [name for name in names if name.endswith(".sock")]


base.run_cases(hide_revision_after_restore, store_placeholders)
