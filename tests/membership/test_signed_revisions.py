"""What a site accepts from a region's signed files, and what each stolen key cannot do."""

import json
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitcast.admin.membership_refresh import refresh_membership
from splitcast.errors import InputError
from splitcast.region import downloads
from splitcast.region.certificates import generate_peer_identity
from splitcast.region.downloads import get_site_file_name
from splitcast.region.manifest_file import read_manifest, write_manifest
from splitcast.region.signatures import endorse_certificate
from splitcast.server.configuration_loader import load_documents
from splitcast.settings.site_configuration import (
    get_configuration_version,
    load_site_configuration,
    read_settings,
)
from splitcast.settings.subscription import read_subscription, write_subscription
from splitcast.site.membership_poller import MembershipPoller
from tests.support.cluster import wait_until
from tests.support.membership import (
    MANIFEST,
    get_fingerprint,
    get_peer_ids,
    invoke,
    publish_revision,
    serve_directory,
    serve_endless_header,
    write_detectors,
)

FILE_OF_A = Path("public", get_site_file_name("a"))


@pytest.fixture(autouse=True)
def region(tmp_path, monkeypatch):
    """Neighbors a and b follow the signed files; c is listed and has no neighbor."""
    monkeypatch.chdir(tmp_path)
    invoke(f"region init {MANIFEST} --time-zone UTC")
    for site_id in "abc":
        invoke(f"site init {site_id} --site-id {site_id} --detectors {write_detectors(site_id)}")
    invoke(f"region add {MANIFEST} a/card.toml b/card.toml c/card.toml")
    invoke(f"region connect {MANIFEST} a b")
    with serve_directory("public") as server:
        server.trust = publish_revision()
        server.join = lambda site_id, options="", trust=server.trust: invoke(
            f"site join {site_id} {server.url} --trust {trust} {options}"
        )
        for site_id in "ab":
            server.join(site_id, "--yes")
        yield server


def change_region(command):
    name, _, arguments = command.partition(" ")
    invoke(f"region {name} {MANIFEST} {arguments}")
    return publish_revision()


def edit_entry(site_id, **changes):
    manifest = read_manifest(MANIFEST)
    sites = manifest.sites | {site_id: replace(manifest.sites[site_id], **changes)}
    write_manifest(MANIFEST, replace(manifest, sites=sites))
    publish_revision()


def assert_refused(cause):
    version = get_configuration_version(Path("a"))
    with pytest.raises(InputError, match=cause):
        invoke("site refresh a")
    assert get_configuration_version(Path("a")) == version


@pytest.mark.parametrize("command", ["remove b", "revoke b", "disconnect a b"])
def test_removed_site_is_no_recipient(command):
    assert get_peer_ids("a") == {"b"}
    change_region(command)
    invoke("site refresh a")
    assert get_peer_ids("a") == set()
    assert read_settings(Path("a")).approved_fingerprints == {}


def test_removed_site_learns_of_it_and_stops_sending():
    change_region("remove b")
    invoke("site refresh b")
    assert read_subscription(Path("b")).is_removed
    assert get_peer_ids("b") == set()
    with pytest.raises(InputError, match="removed"):
        invoke("site approve b --yes")


def test_removal_applies_although_the_rest_of_the_revision_is_refused():
    invoke(f"region remove {MANIFEST} b")
    edit_entry("a", certificates=(generate_peer_identity().certificate_pem,))
    with pytest.raises(InputError, match="only its removals apply"):
        invoke("site refresh a")
    assert get_peer_ids("a") == set()
    with pytest.raises(InputError, match="is refused"):
        invoke("site approve a --yes")


def test_older_revision_is_refused(region):
    older = FILE_OF_A.read_bytes()
    change_region("remove b")
    invoke("site refresh a")
    FILE_OF_A.write_bytes(older)
    assert_refused("older than the applied one")
    with pytest.raises(InputError, match="older than the applied one"):
        region.join("a", "--yes")


def test_file_older_than_a_manifest_joined_by_hand_is_refused():
    invoke(f"region disconnect {MANIFEST} a b")
    invoke(f"site join a {MANIFEST}")
    assert_refused("has joined revision")


def test_every_altered_or_truncated_file_is_refused():
    content = FILE_OF_A.read_bytes()
    start = content.index(b'"public_key"')
    for index in range(start, len(content), 47):
        FILE_OF_A.write_bytes(content[:index])
        assert_refused("is refused")
    for index in range(content.index(b'"content"'), len(content), 47):
        FILE_OF_A.write_bytes(content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :])
        assert_refused("is refused")


@pytest.mark.parametrize(
    ("name", "cause"),
    [(get_site_file_name("b"), "is for site 'b'"), ("relay-members.json", "signature is invalid")],
)
def test_other_file_of_the_region_is_refused(name, cause):
    shutil.copy(Path("public", name), FILE_OF_A)
    assert_refused(cause)


def test_foreign_key_is_refused_also_if_it_claims_to_succeed_the_trusted_one():
    trusted_keys = json.loads(FILE_OF_A.read_bytes())["keys"]
    shutil.copy(MANIFEST, "foreign.toml")
    publish_revision("foreign.toml", "foreign")
    foreign = Path("foreign", get_site_file_name("a")).read_text()
    FILE_OF_A.write_text(foreign)
    assert_refused("not signed by the trusted key")
    FILE_OF_A.write_text(foreign.replace('"keys":[', f'"keys":[{json.dumps(trusted_keys[0])},'))
    assert_refused("has not signed")


def test_other_region_of_the_same_maintainer_is_refused():
    invoke("region init other.toml --time-zone UTC")
    invoke("region add other.toml a/card.toml")
    shutil.copy("region.maintainer-key", "other.maintainer-key")
    publish_revision("other.toml", "other")
    shutil.copy(Path("other", get_site_file_name("a")), FILE_OF_A)
    assert_refused("is for region")


def test_maintainer_cannot_add_a_recipient_without_consent():
    change_region("connect a c")
    invoke("site refresh a")
    assert get_peer_ids("a") == {"b"}  # --yes at the join is no policy
    invoke(f"site approve a {get_fingerprint('c')}")
    assert get_peer_ids("a") == {"b", "c"}


def test_policy_approves_new_recipients_but_not_blocked_ones(region):
    region.join("a", "--accept-neighbors")
    invoke("site block a b")
    change_region("connect a c")
    invoke("site refresh a")
    assert get_peer_ids("a") == {"c"}


@pytest.mark.parametrize("endorser", [None, "c", "b for c", "forged"])
def test_key_that_the_old_one_has_not_signed_is_a_new_recipient(endorser):
    certificate = generate_peer_identity().certificate_pem
    by_c = endorse_certificate(Path("c/identity.pem"), "b", certificate)
    for_c = endorse_certificate(Path("b/identity.pem"), "c", certificate)
    forged = replace(by_c, previous_certificate=for_c.previous_certificate)
    endorsements = {None: (), "c": (by_c,), "b for c": (for_c,), "forged": (forged,)}[endorser]
    edit_entry("b", certificates=(certificate,), endorsements=endorsements)
    invoke("site refresh a")
    assert get_peer_ids("a") == set()


def test_neighbor_that_missed_two_rotations_follows_them():
    shutil.copy("b/identity.pem", "retired.pem")
    for _ in range(2):
        for options in ("", "--finish"):
            invoke(f"site rotate-certificate b {options}")
            change_region("add b/card.toml")
            invoke("site refresh b")
    invoke("site refresh a")
    assert read_settings(Path("a")).approved_fingerprints == {"b": (get_fingerprint("b"),)}

    certificate = generate_peer_identity().certificate_pem
    endorsement = endorse_certificate(Path("retired.pem"), "b", certificate)
    edit_entry("b", certificates=(certificate,), endorsements=(endorsement,))
    invoke("site refresh a")
    assert get_peer_ids("a") == set()


def test_rotated_maintainer_key_retires_the_old_one(region):
    shutil.copy("region.maintainer-key", "stolen.maintainer-key")
    for _ in range(2):
        invoke(f"region rotate-key {MANIFEST}")
    fingerprint = publish_revision()
    invoke("site refresh a")
    assert read_subscription(Path("a")).maintainer_fingerprint == fingerprint != region.trust
    region.join("c")  # with the first fingerprint

    write_manifest(Path("stolen.toml"), replace(read_manifest(MANIFEST), revision=1000))
    publish_revision("stolen.toml", "stolen")
    shutil.copy(Path("stolen", get_site_file_name("a")), FILE_OF_A)
    assert_refused("not signed by the trusted key")
    with pytest.raises(InputError, match="not signed by the trusted key"):
        region.join("a")


def test_new_trust_recovers_from_a_thief_who_signed_the_highest_revision(region):
    genuine = read_manifest(MANIFEST)
    write_manifest(MANIFEST, replace(genuine, revision=2**32 - 2))
    change_region("remove b")
    invoke("site refresh a")
    write_manifest(MANIFEST, genuine)
    invoke(f"region rotate-key {MANIFEST} --stolen")
    shutil.rmtree("public")
    fingerprint = publish_revision()
    assert_refused("not signed by the trusted key")
    region.join("a", "--yes", fingerprint)
    assert get_peer_ids("a") == {"b"}


def test_revision_changes_only_the_files_of_the_sites_that_it_concerns():
    version, status = get_configuration_version(Path("a")), FILE_OF_A.stat()
    invoke("site update c --advertise-host c.example.org")
    change_region("add c/card.toml")
    change_region("remove c")
    invoke("site refresh a")
    assert (FILE_OF_A.stat().st_ino, FILE_OF_A.stat().st_mtime) == (status.st_ino, status.st_mtime)
    assert get_configuration_version(Path("a")) == version


def test_edit_of_the_manifest_by_hand_becomes_a_revision():
    revision = read_manifest(MANIFEST).revision
    edit_entry("b", host="b.example.org")
    invoke("site refresh a")
    assert read_manifest(Path("a/region.toml")).sites["b"].host == "b.example.org"
    assert read_manifest(MANIFEST).revision == revision + 1


@pytest.mark.parametrize("validity_days", [7, 400])
def test_renewed_signature_leaves_the_manifest_untouched(validity_days):
    status, expires_at = Path("a/region.toml").stat(), read_subscription(Path("a")).expires_at
    invoke(f"region publish {MANIFEST} public --valid-days {validity_days}")
    invoke("site refresh a")
    extension_days = (read_subscription(Path("a")).expires_at - expires_at) / 86_400
    assert round(extension_days) == validity_days - 90
    assert Path("a/region.toml").stat().st_ino == status.st_ino


def test_current_mirror_outweighs_one_that_is_behind(region):
    shutil.copytree("public", "stale")
    with serve_directory("stale") as stale:
        invoke(f"site join a {stale.url} --mirror {region.url}")
        change_region("remove b")
        for _ in range(2):
            invoke("site refresh a")
            assert get_peer_ids("a") == set()


def test_publishing_refuses_to_expose_or_replace_the_key_or_to_go_back():
    with pytest.raises(InputError, match="contains the private key"):
        publish_revision(directory=".")
    assert Path("region.maintainer-key").stat().st_mode & 0o777 == 0o600
    older = read_manifest(MANIFEST)
    change_region("remove b")
    write_manifest(MANIFEST, older)
    with pytest.raises(InputError, match="is published"):
        publish_revision()
    Path("region.maintainer-key").unlink()
    with pytest.raises(InputError, match="restore that key"):
        publish_revision()


def test_site_returns_from_a_second_directory_of_the_maintainer(region):
    invoke("site update c --advertise-host c.example.org")
    change_region("add c/card.toml")
    publish_revision(directory="second")  # where the unchanged file of a has a higher revision
    content = FILE_OF_A.read_bytes()
    shutil.copy(Path("second", get_site_file_name("a")), FILE_OF_A)
    invoke("site refresh a")
    FILE_OF_A.write_bytes(content)
    with mock.patch("splitcast.region.publishing.time") as clock:
        clock.time.return_value = time.time() + 50 * 86_400
        publish_revision()
    invoke("site refresh a")
    assert read_subscription(Path("a")).expires_at > time.time() + 100 * 86_400


def test_first_join_needs_the_right_fingerprint(region):
    with pytest.raises(InputError, match="pass --trust"):
        invoke(f"site join c {region.url}")
    with pytest.raises(InputError, match="not signed by the trusted key"):
        region.join("c", trust="0" * 64)
    assert not Path("c/region.toml").exists()


def test_restored_site_follows_revisions_but_has_no_policy(region):
    region.join("a", "--accept-neighbors")
    invoke("site backup a backup.tar")
    shutil.rmtree("a")
    invoke("site restore a backup.tar")
    invoke("site refresh a")
    assert get_peer_ids("a") == set()
    invoke(f"site join a {region.url} --yes")
    assert get_peer_ids("a") == {"b"}


def test_approval_publishes_no_own_detector_in_the_joined_manifest():
    manifest = read_manifest(Path("a/region.toml"))
    invoke(f"site update a --detectors {write_detectors('a', 8)}")
    invoke("site approve a --yes")
    assert read_manifest(Path("a/region.toml")) == manifest


def test_site_that_follows_no_revisions_loads_nothing_for_them():
    code = "import sys, splitcast.cli.run; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert {"cryptography", "urllib.request", "splitcast.region.downloads"}.isdisjoint(modules)


def test_expiry_and_removal_are_only_reported():
    def list_codes():
        configuration = load_documents(load_site_configuration(Path("a")), errors=[])
        return [problem.code for problem in MembershipPoller(lambda: configuration).list_problems()]

    assert list_codes() == []
    invoke(f"region connect {MANIFEST} a c")
    with mock.patch("splitcast.region.publishing.time") as clock:
        clock.time.return_value = 1e9
        publish_revision()
    invoke("site refresh a")
    assert list_codes() == ["manifest_expired", "neighbor_awaiting_consent"]
    assert get_peer_ids("a") == {"b"}
    change_region("remove a")
    invoke("site refresh a")
    assert list_codes() == ["site_removed"]


def test_download_from_a_slow_mirror_ends(monkeypatch):
    monkeypatch.setattr(downloads, "DOWNLOAD_TIMEOUT_S", 0.3)
    with ThreadPoolExecutor() as executor, serve_endless_header() as url:
        error = executor.submit(downloads.download_file, url).exception(30)
    assert "timed out" in str(error)


def test_slow_mirror_does_not_delay_a_removal(region):
    with ThreadPoolExecutor() as executor, serve_endless_header() as url:
        subscription = replace(read_subscription(Path("a")), urls=(url, region.url))
        write_subscription(Path("a"), subscription)
        change_region("remove b")
        executor.submit(refresh_membership, Path("a").absolute())
        wait_until(lambda: not get_peer_ids("a"))
