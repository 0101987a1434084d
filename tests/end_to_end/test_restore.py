"""`site restore --readings-only` on a replicated site that takes posts meanwhile."""

import itertools
import shlex
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from tests.support.cluster import create_two_site_region, run_cluster, run_command
from tests.support.replicas import export_readings, list_replicas, post_reading, wait_for_roles


def read_flows(replica, timestamps):
    rows = (line.split(",") for line in export_readings(replica).splitlines()[1:])
    flows = {datetime.fromisoformat(row[0]).timestamp(): row[2] for row in rows if row[1] == "a0"}
    return [int(flows[timestamp]) for timestamp in timestamps]


def test_restore_reaches_every_replica_and_keeps_concurrent_posts(tmp_path):
    region = create_two_site_region(tmp_path, "--site-replicas", "a", 3)
    start = int(time.time()) // 60 * 60 - 200 * 86_400
    timestamps = range(start, start + 5 * 86_400, 60)
    rows = "".join(f"{timestamp},a0,7\n" for timestamp in timestamps)
    (tmp_path / "history.csv").write_text(f"timestamp,detector_id,flow\n{rows}")
    copy, backup_path = tmp_path / "copy", tmp_path / "backup.zip"
    with run_cluster(region) as cluster, ThreadPoolExecutor() as executor:
        trainer, followers = wait_for_roles(list_replicas(cluster, "a"))
        run_command("site", "backup", trainer.directory, tmp_path / "empty.zip")
        run_command("site", "restore", copy, tmp_path / "empty.zip")
        run_command("site", "import", copy, tmp_path / "history.csv")
        run_command("site", "backup", copy, backup_path)
        expected, is_restored = [7] * len(timestamps), threading.Event()

        def post_flow(index):
            assert post_reading(followers[1], timestamps[index], 9).json()["accepted"] == 1
            expected[index] = 9

        def post_until_restored():
            for count in itertools.count(1):
                post_flow(count * 997 % len(timestamps))
                if is_restored.wait(0.02):
                    return

        post_flow(0)
        posts = executor.submit(post_until_restored)
        arguments = "site", "restore", followers[0].directory, backup_path, "--readings-only"
        try:
            result = run_command(*arguments, check=False)
        finally:
            is_restored.set()
        posts.result()
        assert (result.returncode, result.stderr) == (1, "")
        for replica in (trainer, *followers):
            assert read_flows(replica, timestamps) == expected

        command = run_command(*arguments, check=False).stdout.splitlines()[-1]
        run_command(*shlex.split(command)[1:])
        assert set(read_flows(trainer, timestamps)) == {7}
        run_command(*arguments)
