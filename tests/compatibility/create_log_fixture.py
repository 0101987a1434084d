"""Writes a site of three replicas with unapplied log entries to VERSION-log.tar.xz.

Usage, from the root of that release's repository: python PATH_OF_THIS_FILE VERSION

r3 is killed first. The others then apply every kind of change of the readings and are killed too,
so r3 must apply those entries under a later release. The archive has keys and tokens, which are
used nowhere else.
"""

import json
import os
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from urllib.request import Request, urlopen

sys.path.insert(0, os.getcwd())

from tests.support.cluster import (
    create_two_site_region,
    get_json,
    run_cluster,
    run_command,
    send_request,
    wait_until,
)
from tests.support.replicas import export_readings, list_replicas, wait_for_roles


def format_csv(start, rows):
    """Each row is the seconds after `start`, a detector id and a flow."""
    lines = [f"{start + offset_s},{detector_id},{flow}\n" for offset_s, detector_id, flow in rows]
    return "timestamp,detector_id,flow\n" + "".join(lines)


def change_readings(site, start, work_directory):
    def post_rows(*rows, key=None, query=""):
        headers = {"Authorization": f"Bearer {site.write_token}", "Content-Type": "text/csv"}
        headers |= {"Idempotency-Key": key} if key else {}
        body = format_csv(start, rows).encode()
        with urlopen(Request(f"{site.url}/v1/readings{query}", body, headers)) as response:
            return json.load(response)

    def run_site_command(name, *arguments):
        return run_command("site", name, site.directory, *arguments)

    def import_rows(*rows):
        (work_directory / "import.csv").write_text(format_csv(start, rows))
        run_site_command("import", work_directory / "import.csv", "--overwrite")

    def list_changes():
        return json.loads(run_site_command("changes", "--json").stdout)["changes"]

    post_rows((0, "a0", 10), (0, "a1", 10))
    first_correction = post_rows((0, "a0", 77))
    post_rows((0, "a1", 11))
    post_rows((0, "a0", 77))
    run_site_command("undo", first_correction["change_id"])
    post_rows((60, "a0", 21), key="retried")
    post_rows((60, "a0", 22))
    post_rows((60, "a0", 21), (60, "a1", 23), key="retried")
    post_rows((120, "a0", 3), (150, "a0", 4), (120, "a1", 5), query="?source_interval=30")
    import_rows(*((180 + 60 * index, "a2", 30 + index) for index in range(5)))
    run_site_command("backup", work_directory / "backup.zip")
    import_rows((180, "a2", 99))
    period = [time.strftime("%FT%TZ", time.gmtime(start + offset_s)) for offset_s in (300, 420)]
    run_site_command("delete", "--start", period[0], "--end", period[1], "--yes")
    run_site_command("restore", work_directory / "backup.zip", "--readings-only", "--overwrite")
    post_rows((480, "a3", 40))
    last_correction = post_rows((480, "a3", 41))
    run_site_command("undo", last_correction["change_id"])
    run_site_command("redo", last_correction["change_id"])
    return list_changes()


def create_fixture(region, output_directory):
    create_two_site_region(region, "--site-replicas", "a", 3)
    start = int(time.time()) // 60 * 60 - 86_400
    with run_cluster(region, "--no-restart") as cluster:
        first, second, third = replicas = list_replicas(cluster, "a")
        wait_for_roles(replicas)
        revoked_token = run_command("site", "add-token", first.directory, "revoked").stdout.strip()
        time.sleep(11)  # the stores are flushed
        os.kill(third.pid, signal.SIGKILL)
        wait_for_roles([first, second])
        changes = change_readings(first, start, region)
        kept_token = run_command("site", "add-token", first.directory, "kept").stdout.strip()
        run_command("site", "revoke-token", first.directory, "revoked")
        run_command("site", "source", first.directory, "loops", "--flow-unit", "veh/h")
        annotation = {"kind": "event", "detectors": ["a1"], "end": "2999-01-01T00:00:00Z"}
        response = send_request(first, "/v1/annotations", annotation, token=first.operator_token)
        wait_until(lambda: send_request(second, "/v1/status", token=revoked_token).status == 401)
        status, export = get_json(first, "/v1/status"), export_readings(first)
        for replica in (first, second):
            os.kill(replica.pid, signal.SIGKILL)
    for number, replica in enumerate(replicas, 1):
        shutil.copytree(replica.directory, output_directory / f"r{number}")
    expected = {
        "start": start,
        "tokens": {"kept": kept_token, "revoked": revoked_token, "operator": first.operator_token},
        "annotation": response.json(),
        "status": {key: status[key] for key in ("step", "update_count", "model_id")},
        "changes": changes,
        "export": export,
    }
    (output_directory / "expected.json").write_text(json.dumps(expected))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as region, tempfile.TemporaryDirectory() as output:
        create_fixture(Path(region), Path(output))
        with tarfile.open(Path(__file__).with_name(f"{sys.argv[1]}-log.tar.xz"), "x:xz") as archive:
            archive.add(output, ".")
