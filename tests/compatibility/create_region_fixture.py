"""Writes what the installed release stores for two sites in use to VERSION-region.tar.xz.

Usage, from the root of that release's repository: python PATH_OF_THIS_FILE VERSION

Site a has three replicas, and site b has none. Each gets every kind of stored record, a backup,
and a later post. The archive has keys and tokens, which are used nowhere else.
"""

import json
import os
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from urllib.request import Request, urlopen

sys.path.insert(0, os.getcwd())

from splitcast.ingest.samples.timestamps import format_timestamp
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    run_cluster,
    run_command,
    send_request,
    wait_until,
)
from tests.support.replicas import export_readings, list_replicas, post_reading, wait_for_roles


def post_csv(site, query, body, key):
    headers = {
        "Authorization": f"Bearer {site.write_token}",
        "Content-Type": "text/csv",
        "Idempotency-Key": key,
    }
    with urlopen(Request(f"{site.url}/v1/readings{query}", body.encode(), headers)) as response:
        assert response.status == 200


def populate_site(site, output_directory):
    """Return what a later release must find."""
    detector_id, header = f"{site.site_id}0", "timestamp,detector_id,flow\n"
    start = int(time.time()) // 60 * 60 - 86_400
    keyed_body = f"{header}{start},{detector_id},11\n"
    post_csv(site, "", keyed_body, "first")
    assert post_reading(site, start, 12, detector_id).json()["overwritten"] == 1
    post_csv(site, "?source_interval=30", f"{header}{start + 60},{detector_id},5\n", "part")
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
        file.write(header + "".join(f"{start + 60 * i},{detector_id},{i}\n" for i in range(2, 9)))
        file.flush()
        run_command("site", "import", site.directory, file.name)
    period = "--start", format_timestamp(start + 300), "--end", format_timestamp(start + 420)
    run_command("site", "delete", site.directory, *period, "--yes")
    annotation = {"kind": "event", "detectors": [detector_id], "end": "2999-01-01T00:00:00Z"}
    annotation = send_request(site, "/v1/annotations", annotation, token=site.operator_token).json()
    named_token = run_command("site", "add-token", site.directory, "map").stdout.strip()
    backup_export = export_readings(site)
    run_command("site", "backup", site.directory, output_directory / f"{site.site_id}.zip")
    assert post_reading(site, start + 600, 13, detector_id).status == 200
    return {
        "start": start,
        "keyed_body": keyed_body,
        "annotation": annotation,
        "tokens": {"read": named_token, "write": site.write_token, "operator": site.operator_token},
        "changes": json.loads(run_command("site", "changes", site.directory, "--json").stdout),
        "backup_export": backup_export,
        "export": export_readings(site),
    }


def create_fixture(region, output_directory):
    create_two_site_region(region, "--site-replicas", "a", 3)
    with run_cluster(region) as cluster:
        replicas = list_replicas(cluster, "a")
        wait_for_roles(replicas)
        sites = {f"r{number}": replica for number, replica in enumerate(replicas, 1)}
        sites["b"] = cluster.sites["b"]
        expected = {
            site.site_id: populate_site(site, output_directory)
            for site in (sites["r1"], sites["b"])
        }
        for site in (sites["r1"], sites["b"]):
            wait_until(lambda s=site: len(get_json(s, "/v1/archive")["entries"]) > 1, 180)
            expected[site.site_id]["archive_entry"] = get_json(site, "/v1/archive")["entries"][0]
        for site in (sites["r1"], sites["b"]):
            status = get_json(site, "/v1/status")
            expected[site.site_id] |= {x: status[x] for x in ("step", "update_count", "model_id")}
    for name, site in sites.items():
        shutil.copytree(site.directory, output_directory / name)
    (output_directory / "expected.json").write_text(json.dumps(expected))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as region, tempfile.TemporaryDirectory() as output:
        create_fixture(Path(region), Path(output))
        path = Path(__file__).with_name(f"{sys.argv[1]}-region.tar.xz")
        with tarfile.open(path, "x:xz") as archive:
            archive.add(output, ".")
