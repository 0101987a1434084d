"""Writes what the installed release stores for a site of three replicas to VERSION.tar.xz.

Usage, from the root of that release's repository: python PATH_OF_THIS_FILE VERSION

r3 is stopped first, so it lacks the later changes, and gets an import and a revocation of its own.
The others are killed, so their logs have entries that their stores lack. The log holds the site's
key, so the archive has keys and tokens, which are used nowhere else.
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

sys.path.insert(0, os.getcwd())

from tests.support.cluster import (
    create_two_site_region,
    get_json,
    run_cluster,
    run_command,
    send_request,
    wait_until,
)
from tests.support.replicas import list_replicas, post_reading, wait_for_roles


def wait_for_token(replicas, token, status):
    for replica in replicas:
        wait_until(lambda r=replica: send_request(r, "/v1/status", token=token).status == status)


def create_fixture(region, output_directory):
    create_two_site_region(region, "--site-replicas", "a", 3)
    timestamp = int(time.time()) // 60 * 60 - 86_400
    with run_cluster(region, "--no-restart") as cluster:
        first, second, third = replicas = list_replicas(cluster, "a")
        wait_for_roles(replicas)
        time.sleep(11)  # the trainer's files have entered the log, and the stores are flushed
        tokens = {}
        for name in ("kept", "revoked", "revoked_while_stopped"):
            tokens[name] = run_command("site", "add-token", first.directory, name).stdout.strip()
            wait_for_token(replicas, tokens[name], 200)
        run_command("site", "block", first.directory, "b")
        wait_until(lambda: '"b",\n]' in (Path(third.directory) / "site.toml").read_text())
        time.sleep(11)
        os.kill(third.pid, signal.SIGKILL)
        wait_until(lambda: post_reading(first, timestamp, 41).status == 200)
        annotation = {"kind": "event", "detectors": ["a1"], "end": "2999-01-01T00:00:00Z"}
        response = send_request(first, "/v1/annotations", annotation, token=first.operator_token)
        assert response.status == 200
        run_command("site", "revoke-token", first.directory, "revoked")
        wait_for_token([first, second], tokens["revoked"], 401)
        status = get_json(first, "/v1/status")
        export = run_command("site", "export", first.directory).stdout
        for replica in (first, second):
            os.kill(replica.pid, signal.SIGKILL)
    csv_path = region / "queued.csv"
    csv_path.write_text(f"timestamp,detector_id,flow\n{timestamp + 60},a1,43\n")
    assert "queued" in run_command("site", "import", third.directory, csv_path).stderr
    run_command("site", "revoke-token", second.directory, "revoked_while_stopped")
    for number, replica in enumerate(replicas, 1):
        shutil.copytree(replica.directory, output_directory / f"r{number}")
    expected = {
        "tokens": tokens | {"read": first.read_token, "operator": first.operator_token},
        "annotation": response.json(),
        "status": {key: status[key] for key in ("step", "update_count", "model_id")},
        "export": export,
    }
    (output_directory / "expected.json").write_text(json.dumps(expected))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as region, tempfile.TemporaryDirectory() as output:
        create_fixture(Path(region), Path(output))
        with tarfile.open(Path(__file__).with_name(f"{sys.argv[1]}.tar.xz"), "x:xz") as archive:
            archive.add(output, ".")
