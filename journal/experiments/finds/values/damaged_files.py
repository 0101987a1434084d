"""Damages the history files of a running site, and then corrects old readings, which saves them.

It checks that no unflagged forecast is wrong, that the site ends like a fresh start, and prints the
worker's memory. Usage: damaged_files.py DETECTOR_COUNT
"""

import os
import random
import shutil
import sys
import time
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "queue"))
from support import DAY_S, Poller, generate_readings, get_values, log_message, run_test, wait_until


def damage_file(path, kind):
    size = path.stat().st_size
    if kind == "truncate":
        os.truncate(path, size // 2)
    elif kind == "delete":
        path.unlink()
    elif kind != "none":
        with path.open("r+b") as file:
            file.write(bytes(size) if kind == "zeros" else random.randbytes(size))


def read_memory_mb(site):
    lines = Path(f"/proc/{site.get_worker_pid()}/status").read_text().splitlines()
    return next(int(x.split()[1]) >> 10 for x in lines if x.startswith("RssAnon"))


def check_damage(workspace):
    site = workspace.create_site(int(sys.argv[1]))
    end, names = site.import_history(28, has_speed=True), site.detector_ids
    site.start_process()
    expected = get_values(site.wait_until_loaded(), names, "typical")
    time.sleep(5)

    def count_wrong(forecast):
        errors = np.abs(get_values(forecast, names, "typical") / expected - 1).max(axis=1)
        flagged = {*forecast.get("detector_flags", {}).get("warming_up", ())}
        wrong = {names[x] for x in np.flatnonzero(~(errors < 0.15))}
        return len(wrong - flagged), len(flagged)

    is_bug = False
    for index, kind in enumerate(["none", "zeros", "random", "truncate", "delete", "none", "none"]):
        poller = Poller(site, "/v1/forecast?include=typical", count_wrong, 0.1)
        paths = sorted((site.directory / "state/history").glob("*.data"))
        damage_file(paths[index % len(paths)], kind)
        time.sleep(1)
        timestamps = [end - (2 + index) * DAY_S]
        site.post_readings(timestamps, names, generate_readings(timestamps, names, index, True))
        time.sleep(12)
        series = [f"/v1/series?detector={name}" for name in names[::50]]
        wait_until(lambda paths=series: all(map(site.get_json, paths)), 90, "the screening")
        records = poller.stop_polling()
        counts = np.array([x for _, status, x in records if status == 200])
        failure_count = len(records) - len(counts)
        log_message(
            f"{kind}: {len(paths)} files, {failure_count} failures, responses with wrong and with "
            f"flagged detectors {(counts > 0).sum(axis=0)}, last {counts[-1]}, worker "
            f"{site.get_worker_pid()} of {read_memory_mb(site)} MB"
        )
        is_bug |= bool(counts[:, 0].any()) and len(names) < 600
    query = f"/v1/series?detector={names[0]}"
    results = []
    for phase in ("running", "restarted", "fresh"):
        if phase != "running":
            site.stop_process()
            if phase == "fresh":
                shutil.rmtree(site.directory / "state/history")
            site.start_process()
        forecast = site.wait_until_loaded()
        wait_until(lambda: site.get_json(query), 60, "the screening")
        results.append((forecast["origin"], get_values(forecast, names, "typical")))
    differences = [(x[0], np.abs(x[1] - results[-1][1]).max()) for x in results]
    is_bug |= any(x == results[-1][0] and not y < 0.02 for x, y in differences)
    return is_bug, f"differences from a fresh start: {differences}"


run_test(check_damage)
