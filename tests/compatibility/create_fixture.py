"""Writes what the installed release stores for one small synthetic site to VERSION.tar.xz.

Usage, from the repository root: python -m tests.compatibility.create_fixture VERSION

The keys and the tokens are replaced by placeholders before the backup is taken.
"""

import json
import re
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from splitcast.protocol import messages
from splitcast.settings.site_configuration import (
    API_KEY_FILE,
    IDENTITY_FILE,
    read_settings,
    write_settings,
)
from tests.support.cluster import create_region, run_cluster, run_command, wait_until

UPDATE_COUNT = 120


def encode_wire_records():
    frame_messages = tuple(
        messages.Message(kind, 7, 1_800_000_000, 11, bytes(range(1, 35)) * row_count)
        for kind, row_count in zip(messages.MessageKind, (1, 8, 8), strict=True)
    )
    frame = messages.Frame(True, 11, 12, 3.5, 100.0, 1_800_000_000.0, 13, 6, frame_messages)
    return messages.encode_hello(messages.Hello(14, 1)) + messages.encode_frame(frame)


def create_fixture(region, output_directory):
    with run_cluster(create_region(region, site_count=2)) as cluster:
        site_id = cluster.site_ids[0]
        wait_until(lambda: cluster.get_status(site_id).get("update_count", 0) >= UPDATE_COUNT, 120)
        detector_id = next(iter(cluster.get_forecast(site_id)["forecasts"]))
        timestamp = int(time.time()) // 60 * 60 - 60
        reading = {"timestamp": timestamp, "detector_id": detector_id, "flow": 0, "speed": 88.5}
        assert cluster.post_readings(site_id, [reading]).json()["accepted"] == 1
        forecast = cluster.get_forecast(site_id)
        inventory = (region / "cluster.json").read_text()
    site = (region / "sites" / site_id).rename(output_directory / "site")
    shutil.copy(region / "region.toml", output_directory)
    inventory = re.sub(r'(_token": ?")[^"]+', r"\1placeholder", inventory)
    (output_directory / "cluster.json").write_text(inventory.replace(str(region), "/region"))
    (output_directory / "wire.bin").write_bytes(encode_wire_records())
    for name in (IDENTITY_FILE, API_KEY_FILE):
        (site / name).write_text("placeholder\n")
    write_settings(
        site, replace(read_settings(site), read_tokens=("r" * 16,), write_tokens=("w" * 16,))
    )
    run_command("site", "backup", site, output_directory / "backup.zip")
    expected = {
        "export": run_command("site", "export", site).stdout,
        "audit": json.loads(run_command("site", "audit", site, "--json").stdout),
        "forecast": forecast,
    }
    (output_directory / "expected.json").write_text(json.dumps(expected))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as region, tempfile.TemporaryDirectory() as output:
        create_fixture(Path(region), Path(output))
        with tarfile.open(Path(__file__).with_name(f"{sys.argv[1]}.tar.xz"), "x:xz") as archive:
            archive.add(output, ".")
