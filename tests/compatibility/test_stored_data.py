"""What release 0.3.0 stored opens whole. create_fixture.py wrote the archive with that release."""

import json
import shutil
import tomllib
from contextlib import closing
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from splitcast.cluster.inventory import read_inventory
from splitcast.region.certificates import generate_peer_identity
from splitcast.region.manifest_file import read_manifest
from splitcast.region.membership import read_card
from splitcast.settings.site_configuration import (
    get_api_url,
    load_site_configuration,
    read_settings,
    write_settings,
)
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from tests.compatibility.support import extract_fixture
from tests.support.cluster import get_json, reserve_ports, run_command, start_command, wait_until


@pytest.fixture
def site(tmp_path):
    extract_fixture("0.3.0", tmp_path)
    return tmp_path / "site"


def test_settings_and_manifest_keep_their_values(site):
    configuration = load_site_configuration(site)
    settings = json.loads(msgspec.json.encode(configuration.settings))
    assert tomllib.loads((site / "site.toml").read_text()).items() <= settings.items()
    manifest = configuration.manifest
    stored_parameters = tomllib.loads((site / "region.toml").read_text())["parameters"]
    assert stored_parameters.items() <= json.loads(msgspec.json.encode(manifest.parameters)).items()
    stored_manifest = tomllib.loads((site / "region.toml").read_text())
    assert list(manifest.sites["s000"].detectors) == stored_manifest["sites"]["s000"]["detectors"]
    assert len(manifest.links) == len(stored_manifest["links"]) > 0
    assert list(configuration.peers) == ["s001"]
    assert read_card(site / "card.toml").detectors == manifest.sites["s000"].detectors
    assert read_manifest(site.parent / "region.toml").sites.keys() == {"s000", "s001"}
    assert [entry.site_id for entry in read_inventory(site.parent)] == ["s000", "s001"]


def export_readings(site):
    """Earlier releases wrote a flow of 0 that has a speed as 0, not as 0e0."""
    return run_command("site", "export", site).stdout.replace(",0e0,", ",0,")


def test_reading_store_of_version_1_is_migrated_by_its_first_change(site, tmp_path):
    expected = json.loads((tmp_path / "expected.json").read_text())["export"]

    def read_format_version():
        with closing(ReadingStore(site / "state", 60)) as store, store.open_records() as records:
            return records.metadata.format_version

    assert read_format_version() == 1
    run_command("site", "delete", site, "--start", "2000-01-01", "--yes")
    assert read_format_version() == 5
    assert len(run_command("site", "export", site).stdout.splitlines()) == 1
    (change,) = json.loads(run_command("site", "changes", site, "--json").stdout)["changes"]
    assert change["deleted"] == len(expected.splitlines()) - 1
    run_command("site", "undo", site, change["change_id"])
    assert export_readings(site) == expected


@pytest.mark.parametrize("source", ["stores", "backup"])
def test_site_resumes_with_all_of_its_data(site, tmp_path, source):
    if source == "backup":
        shutil.rmtree(site)
        run_command("site", "restore", site, tmp_path / "backup.zip", "--restore-access")
        run_command("site", "force-recovery", site)
    expected = json.loads((tmp_path / "expected.json").read_text())
    assert export_readings(site) == expected["export"]
    audit = json.loads(run_command("site", "audit", site, "--json").stdout)
    assert audit["steps"] == expected["audit"]["steps"]
    with closing(CheckpointStore(site / "state")) as store:
        checkpoint = store.load().checkpoint
    assert checkpoint.update_count == len(audit["steps"]) >= 120

    port = reserve_ports(2)
    settings = replace(
        read_settings(site), peer_port=port, api_port=port + 1, blocked_neighbors=("s001",)
    )
    write_settings(site, settings)
    (site / "identity.pem").write_bytes(generate_peer_identity().encode_pem())
    client = SimpleNamespace(
        url=get_api_url(settings), read_token="r" * 16, create_tls_context=lambda: None
    )
    with start_command("site", "run", site):
        forecast = wait_until(lambda: get_json(client, "/v1/forecast"))
    assert forecast["step"] > checkpoint.step
    assert forecast["latest_reading"] == expected["export"].splitlines()[-1].split(",")[0]
    with closing(CheckpointStore(site / "state")) as store:
        resumed = store.load().checkpoint
    assert resumed.update_count > checkpoint.update_count
    assert resumed.model_id == checkpoint.model_id
    assert resumed.gradient_counts == checkpoint.gradient_counts != {}
