from contextlib import closing
from pathlib import Path

import numpy as np
import psutil
import pytest
from click.testing import CliRunner

from splitcast.cli.region import create_region, generate_history
from splitcast.cluster.history import generate_site_history
from splitcast.cluster.inventory import build_inventory
from splitcast.cluster.provisioning import STAGING_DIRECTORY, create_region_directory
from splitcast.errors import InputError
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.storage.common.lock import lock_site_directory
from splitcast.storage.readings.store import ReadingStore
from tests.support.cluster import start_command, wait_until

REGION = Path("region")
RECORDED = "--topology . --readings readings.npz --time-zone UTC"


def invoke(command, options):
    result = CliRunner().invoke(command, f"{REGION} {options}", catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def read_blocks(site_directory):
    configuration = load_site_configuration(Path(site_directory))
    interval_s = configuration.manifest.parameters.interval_s
    with closing(ReadingStore(configuration.state_directory, interval_s)) as store:
        return list(store.read_blocks())


@pytest.fixture(autouse=True)
def input_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("detectors.csv").write_text("detector_id,site_id\na1,a\nb1,b\nc1,c\n")
    Path("links.csv").write_text("from_detector,to_detector\na1,b1\n")
    timestamps = 1_700_000_100 + 300 * np.arange(2)
    flow = [[1, 2, 3], [4, 0, 6]]
    np.savez("readings.npz", timestamps=timestamps, detector_ids=["b1", "a1", "other"], flow=flow)


def test_each_site_receives_only_its_own_readings():
    invoke(create_region, f"{RECORDED} --replay --time-zone Europe/Amsterdam --holidays NL")
    (block,) = read_blocks("region/sites/a")
    assert block.detector_ids == ("a1",)
    assert block.values["flow"].tolist() == [[2], [0]]
    assert read_blocks("region/sites/c") == []
    configuration = load_site_configuration(REGION / "sites/a")
    parameters = configuration.manifest.parameters
    assert (parameters.interval_s, parameters.replay) == (300, True)
    assert "2026-04-27" in parameters.holidays
    assert list(configuration.peers) == ["b"]


@pytest.mark.parametrize(
    "content",
    [
        "timestamp,a1\n1700000100,60\n1700000400,61\n",
        "timestamp,detector_id,flow,speed\n1700000100,a1,-1,60\n1700000400,a1,5,61\n",
    ],
    ids=["wide", "invalid_flow"],
)
def test_csv_is_read_for_the_target_of_the_region(content):
    Path("speeds.csv").write_text(content)
    invoke(create_region, "--topology . --readings speeds.csv --target speed --time-zone UTC")
    (block,) = read_blocks("region/sites/a")
    assert block.values["speed"].tolist() == [[60], [61]]


def test_mismatched_detectors_and_outdated_readings_are_reported():
    output = invoke(create_region, RECORDED)
    assert "are skipped: ['other']" in output
    assert "have no readings: ['c1']" in output
    assert "--replay" in output


def test_synthetic_region_forecasts_only_flow():
    result = CliRunner().invoke(create_region, f"{REGION} --sites 2 --target speed")
    assert result.exit_code == 2 and "generates only flow" in result.output


def test_synthetic_history_never_overwrites_recorded_readings():
    invoke(create_region, RECORDED)
    with pytest.raises(InputError, match="would overwrite real readings"):
        generate_site_history(REGION / "sites/a")


def test_each_host_generates_only_its_own_history():
    invoke(create_region, "--sites 3 --history-days 1 --no-history --hosts 127.0.0.1,b.example")
    invoke(generate_history, "--host b.example")
    sites = build_inventory(REGION)
    assert [site.url for site in sites] == [
        "http://127.0.0.1:7101",
        "https://b.example:7103",
        "http://127.0.0.1:7105",
    ]
    assert [bool(read_blocks(site.directory)) for site in sites] == [False, True, False]


def test_history_is_not_generated_at_a_replica_that_has_started():
    invoke(create_region, "--sites 1 --replicas 3 --history-days 1 --no-history")
    directory = Path(build_inventory(REGION)[0].directory)
    with lock_site_directory(directory), pytest.raises(InputError, match="have started"):
        invoke(generate_history, "")
    invoke(generate_history, "")
    assert read_blocks(directory)


def test_existing_region_is_not_overwritten():
    invoke(create_region, RECORDED)
    inventory = build_inventory(REGION)
    with pytest.raises(InputError, match="already exists"):
        invoke(create_region, "--sites 2")
    assert build_inventory(REGION) == inventory


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--target speed", "have flow but no speed"),
        ("--base-port 65534", "too high for 3 sites"),
        ("--hosts localhost,", "host '' is neither"),
        ("--time-zone PDT", "not an IANA name"),
    ],
)
def test_failed_creation_leaves_no_files(options, message):
    with pytest.raises(InputError, match=message):
        invoke(create_region, f"{RECORDED} {options}")
    assert list(REGION.glob("*")) == []


def test_sigterm_removes_the_incomplete_region():
    with start_command("region", "create", REGION.resolve(), "--sites", 12) as process:
        wait_until((REGION / STAGING_DIRECTORY / "region.toml").exists)
        process.terminate()
        assert process.wait(120) == 1
    assert list(REGION.iterdir()) == []


def test_a_killed_creation_leaves_no_region_and_can_be_repeated():
    with start_command("region", "create", REGION.resolve(), "--sites", 12) as process:
        wait_until(lambda: [*REGION.glob("region.toml"), *REGION.glob("*/region.toml")])
        process.kill()
    with pytest.raises(InputError, match=r"region\.toml"):
        build_inventory(REGION)
    invoke(create_region, RECORDED)
    assert sorted(path.name for path in REGION.iterdir()) == ["region.toml", "sites"]


def test_a_concurrent_creation_is_refused():
    with create_region_directory(REGION), pytest.raises(InputError, match="another process"):
        invoke(create_region, RECORDED)


def test_generated_history_keeps_posted_readings():
    invoke(create_region, "--sites 1 --detectors-per-site 2 --history-days 1 --no-history")
    directory, timestamp = REGION / "sites/s000", 1_704_699_000
    posted = ReadingBlock(np.array([timestamp]), ("s000-d000",), {"flow": np.float32([[123.5]])})
    with closing(ReadingStore(directory / "state", 60)) as store:
        store.write_block(posted, imported=False)
    generate_site_history(directory, timestamp + 3600)
    flows = np.concatenate([block.values["flow"].ravel() for block in read_blocks(directory)])
    assert 123.5 in flows and np.isfinite(flows).sum() > 2000


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_workers_exit_with_a_killed_parent():
    with start_command("region", "create", REGION.resolve(), "--sites", 16) as process:
        wait_until((REGION / STAGING_DIRECTORY / "sites/s000").exists)
        workers = wait_until(psutil.Process(process.pid).children)
        process.kill()
        wait_until(lambda: all(map(has_exited, workers)))


def test_import_option_without_readings_is_refused():
    options = f"{REGION} --topology . --time-zone UTC --speed-unit mph"
    result = CliRunner().invoke(create_region, options)
    assert (result.exit_code, "region.toml" in result.output, REGION.exists()) == (2, True, False)


def test_neither_time_zone_nor_speed_unit_is_assumed():
    Path("speeds.csv").write_text("timestamp,detector_id,flow,speed\n1700000100,a1,5,62\n")
    result = CliRunner().invoke(create_region, f"{REGION} --topology .")
    assert (result.exit_code, "pass --time-zone" in result.output, REGION.exists()) == (
        2,
        True,
        False,
    )
    invoke(create_region, "--topology . --readings speeds.csv --time-zone UTC")
    parameters = load_site_configuration(REGION / "sites/a").manifest.parameters
    assert parameters.get_speed_unit() == "unspecified"
