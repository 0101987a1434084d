"""Each command that reads a table refuses a doubtful note, and takes the options that it names."""

import json

import numpy as np
import pytest

from tests.cli.test_changes import export_readings, invoke_command
from tests.support.backtest import write_inputs
from tests.support.cluster import (
    create_region,
    run_cluster,
    run_command,
    send_request,
)
from tests.support.readings import START, create_sites

NOTE = "Counts of the ring road"


@pytest.fixture
def readings_path(tmp_path):
    """A wide table with a title and local times, beside its topology."""
    arrays = np.load(write_inputs(tmp_path))
    lines = [NOTE, ",".join(["time", *arrays["detector_ids"]])]
    for timestamp, flows in zip(arrays["timestamps"], arrays["flow"], strict=True):
        lines.append(",".join(map(str, [np.datetime64(int(timestamp), "s"), *flows])))
    (path := tmp_path / "readings.csv").write_text("\n".join(lines))
    return path


def test_import_takes_ignore_notes_from_an_option_or_a_saved_source(tmp_path):
    site = create_sites(tmp_path) / "north"
    (path := tmp_path / "counts.csv").write_text(f"{NOTE}\ntime,a\n{START},7\n")
    result = run_command("site", "import", site, path, check=False)
    assert (result.returncode, export_readings(site).count("\n")) == (1, 1)
    assert NOTE in result.stderr and "--ignore-notes" in result.stderr
    report = invoke_command("import", site, path, "--ignore-notes", "--dry-run")
    assert f"ignored notes: '{NOTE}'" in report
    assert invoke_command("source", site, "loops", "--ignore-notes") == "ignore_notes = true\n"
    invoke_command("import", site, path, "--source", "loops")
    assert export_readings(site).splitlines()[1].startswith("2024-03-14T08:00:00Z,a,7,")


@pytest.mark.parametrize(
    "options", ["--ignore-notes", "--source-time-zone=UTC --flow-unit=veh/interval --quantity=flow"]
)
def test_evaluate_takes_the_options_that_it_names(readings_path, options):
    inputs = [f"--topology={readings_path.parent}", f"--readings={readings_path}"]
    command = ["evaluate", *inputs, "--variants=persistence", "--json"]
    message = run_command(*command, check=False).stderr
    assert all(option.partition("=")[0] in message for option in options.split())
    assert "persistence" in json.loads(run_command(*command, *options.split()).stdout)["variants"]


def test_region_create_feed_and_post_take_ignore_notes(tmp_path, readings_path):
    inputs = ["--topology", tmp_path, "--readings", readings_path, "--time-zone", "UTC"]
    refused = run_command("region", "create", tmp_path / "refused", *inputs, check=False)
    assert refused.returncode == 1 and "--source-time-zone" in refused.stderr
    region = create_region(tmp_path / "region", *inputs, "--ignore-notes")
    with run_cluster(region) as cluster:
        site = cluster.sites["a"]
        cluster.wait_until_connected()
        feed = ["feed", region, "--readings", readings_path, "--speed", 1e6]
        assert NOTE in run_command(*feed, check=False).stderr
        run_command(*feed, "--ignore-notes", "--end", "2024-01-01T00:30:00")
        body = f"{NOTE}\ntime,a0\n{START},7\n".encode()
        response = send_request(site, "/v1/readings", body, "text/csv")
        assert response.status == 400 and b"ignore_notes" in response.body
        reply = json.loads(
            send_request(site, "/v1/readings?ignore_notes=true", body, "text/csv").body
        )
        assert (reply["accepted"], reply["notes"]) == (1, [NOTE])
