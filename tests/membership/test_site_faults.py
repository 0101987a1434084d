"""A site reaches the newest revision and widens no access, after faults and restores of its own."""

import itertools
import re
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitcast.admin import membership_refresh
from splitcast.admin.membership_refresh import refresh_membership
from splitcast.errors import InputError
from splitcast.ipc.reconfiguration import apply_access, apply_access_settings
from splitcast.region.downloads import get_site_file_name
from splitcast.region.manifest_file import read_manifest
from splitcast.region.membership import read_card
from splitcast.server.configuration_loader import ConfigurationLoader
from splitcast.settings.site_configuration import get_configuration_version, read_settings
from splitcast.settings.subscription import (
    MANIFEST_NOT_REFRESHED,
    read_subscription,
    update_subscription,
)
from splitcast.site import membership_poller
from splitcast.site.membership_poller import MembershipPoller
from tests.membership.support import (
    crash_at_write,
    make_key_switch_due,
    refresh_sites,
    restore_site,
)
from tests.support.membership import (
    MANIFEST,
    get_fingerprint,
    get_peer_ids,
    invoke,
    load_configuration,
    serve_directory,
    write_detectors,
)

pytestmark = pytest.mark.usefixtures("chain")
SETTINGS_PATH = Path("b/site.toml")


@pytest.fixture(autouse=True)
def _refresh_in_this_process(monkeypatch):
    def run_refresh(configuration, skipped_urls, files):
        return refresh_membership(configuration.directory, skipped_urls, files.values(), True)

    monkeypatch.setattr(membership_poller, "_run_refresh_process", run_refresh)


def create_poller(site_id):
    return MembershipPoller(lambda: load_configuration(site_id))


def test_file_that_only_the_poll_has_seen_is_applied(chain):
    shutil.copytree("public", "mirror")
    with serve_directory("mirror") as mirror:
        invoke(f"site join b {chain.url} --mirror {mirror.url}")
        chain.change_manifest("remove c")
        run_refresh = membership_poller._run_refresh_process

        def stop_registrar_first(*arguments):
            chain.stop_registrar()
            return run_refresh(*arguments)

        with mock.patch.object(membership_poller, "_run_refresh_process", stop_registrar_first):
            create_poller("b").run_poll()
    assert get_peer_ids("b") == {"a"}


def test_failed_refresh_is_reported_and_repeated_without_any_url(chain):
    chain.change_manifest("remove c")
    poller = create_poller("b")
    failure = [MANIFEST_NOT_REFRESHED]
    with mock.patch.object(membership_poller, "_run_refresh_process", return_value=failure):
        poller.run_poll()
    assert poller.list_problems() == failure
    chain.stop_registrar()
    poller._retry_time = 0
    poller.run_poll()
    assert get_peer_ids("b") == {"a"}


def test_valid_file_of_a_mirror_hides_no_failed_write(chain):
    shutil.copytree("public", "mirror")
    with serve_directory("mirror") as mirror:
        invoke(f"site join b {chain.url} --mirror {mirror.url}")
        chain.change_manifest("remove c")
        with mock.patch("tempfile.mkstemp", side_effect=OSError("No space left on device")):
            assert refresh_sites("b") == ["manifest_not_refreshed"]


def test_partly_refused_file_does_not_hide_a_later_one(chain):
    card = Path("b/card.toml").read_text()
    Path("wrong.toml").write_text(card.replace('"b3"', '"other"'))
    chain.change_manifest("add wrong.toml")
    refused_file = Path("public", get_site_file_name("b")).read_bytes()
    chain.change_manifest("add b/card.toml")
    chain.change_manifest("remove c")
    assert refresh_membership(Path("b"), seen_files=[(chain.url, refused_file)]) == []
    assert get_peer_ids("b") == {"a"}


def test_site_in_a_read_only_directory_applies_a_removal(chain):
    def create_file(dir, **options):
        if Path(dir) == Path("b"):
            raise OSError("Read-only file system")
        return mkstemp(dir=dir, **options)

    mkstemp, outdated_file = tempfile.mkstemp, Path("public", get_site_file_name("b")).read_bytes()
    chain.change_manifest("remove c")
    with mock.patch.object(tempfile, "mkstemp", create_file):
        assert refresh_sites("b") == ["manifest_refused"]
        refresh_membership(Path("b"), [chain.url], [(chain.url, outdated_file)])
    assert get_peer_ids("b") == {"a"}
    chain.enroll_site("d", invitation_options="--neighbor b")
    assert refresh_sites("b") == []
    assert get_peer_ids("b") == {"a", "d"}


def load_changes(running):
    return ConfigurationLoader(None).load_changes(running).configuration


def test_restriction_outlasts_a_change_of_access_and_ends_beside_an_invalid_file():
    unrestricted = load_configuration("b")
    update_subscription(Path("b"), is_restricted=True, listed_fingerprints=(get_fingerprint("a"),))
    restricted = load_changes(unrestricted)
    assert apply_access_settings(restricted, restricted.settings).peers.keys() == {"a"}
    assert apply_access(unrestricted, restricted).peers.keys() == {"a"}
    assert apply_access(restricted, unrestricted).peers.keys() == {"a", "c"}
    update_subscription(Path("b"), is_restricted=False)
    Path("b/region.toml").write_text("invalid")
    assert load_changes(restricted).peers.keys() == {"a", "c"}


@pytest.mark.parametrize("error", ['fallback = "stirct"', 'fallback = "partial'])
def test_typing_error_stops_no_removal_revocation_or_block(chain, error):
    running, text = load_configuration("b"), SETTINGS_PATH.read_text()
    [token] = running.settings.read_tokens
    SETTINGS_PATH.write_text(text := text.replace('fallback = "partial"', error))
    assert load_changes(running).settings == running.settings
    chain.change_manifest("remove c")
    assert refresh_sites("b") == ["manifest_refused"]
    assert set(load_changes(running).peers) == {"a"}

    text = text.replace(f'"{token}"', f'"{"n" * 20}"') + f'# "{token}"\n'
    SETTINGS_PATH.write_text(text.replace("blocked_neighbors = []", "blocked_neighbors = ['a']"))
    edited = load_changes(running)
    assert (edited.peers, edited.settings.read_tokens) == ({}, ())
    assert edited.settings.write_tokens == running.settings.write_tokens


@pytest.mark.parametrize(
    ("name", "command"),
    [("region.toml", f"join b {MANIFEST}"), ("api-certificate.pem", "rotate-api-certificate b")],
)
def test_command_leaves_a_shared_file_to_which_the_site_links(name, command):
    content = Path(MANIFEST if name == "region.toml" else f"b/{name}").read_bytes()
    (target := Path("shared").absolute()).write_bytes(content)
    Path("b", name).unlink()
    Path("b", name).symlink_to(target)
    invoke(f"site {command}")
    assert target.read_bytes() == content


@pytest.mark.parametrize("policy", ["--accept-neighbors", "--no-accept-neighbors"])
def test_removal_beside_a_typing_error_outlasts_a_restore_of_the_registrar(chain, policy):
    invoke(f"site join b {chain.url} {policy}")
    chain.back_up_registrar("copy")
    running, text = load_configuration("b"), SETTINGS_PATH.read_text()
    SETTINGS_PATH.write_text(text.replace('"partial"', '"stirct"'))
    chain.change_manifest("remove c")
    refresh_sites("b")
    chain.restore_registrar("copy", keeps_published=False)
    refresh_sites("b")
    assert set(load_changes(running).peers) == {"a"}
    SETTINGS_PATH.write_text(text)
    assert refresh_sites("b") == [] and get_peer_ids("b") == {"a"}
    invoke("site approve b --yes")
    invoke("site update a --advertise-host a.example.org")
    assert refresh_sites("b") == [] and get_peer_ids("b") == {"a", "c"}


def test_token_whose_whole_setting_is_deleted_is_revoked():
    running = load_configuration("b")
    SETTINGS_PATH.write_text(re.sub(r"read_tokens = [^]]*]", "", SETTINGS_PATH.read_text()))
    assert load_changes(running).settings == replace(running.settings, read_tokens=())


def test_policy_approves_a_neighbor_whose_whole_rotation_the_site_has_missed(chain):
    invoke("site backup b backup.zip")
    for option in ("", "--finish"):
        invoke(f"site rotate-certificate c {option}")
    restore_site("b", "backup.zip")
    invoke(f"site join b {chain.url} --accept-neighbors")
    assert get_peer_ids("b") == {"a", "c"}


def test_linked_settings_stay_linked(chain):
    target = SETTINGS_PATH.rename("deployed.toml")
    SETTINGS_PATH.symlink_to(target.absolute())
    inode = target.stat().st_ino
    invoke("site update a --advertise-host a.example.org")
    refresh_sites("b")
    assert SETTINGS_PATH.stat().st_ino == inode
    chain.change_manifest("remove c")
    refresh_sites("b")
    assert SETTINGS_PATH.is_symlink() and get_fingerprint("c") not in target.read_text()


@pytest.mark.parametrize(
    "lost_names",
    [["site.toml"], ["site.toml", "membership.toml"], ["site.toml", "region.toml"], []],
)
def test_restore_approves_no_blocked_neighbor(lost_names):
    invoke("site backup b backup.zip")
    invoke("site block b c")
    restore_site("b", "backup.zip", lost_names)
    invoke("site update c --advertise-host c.example.org")
    assert refresh_sites("b") == []
    assert get_peer_ids("b") == set()


def test_restore_revives_no_policy(chain):
    invoke("site backup b backup.zip")
    invoke(f"site join b {MANIFEST} --stop-following")
    invoke("site restore b backup.zip")
    chain.enroll_site("d", invitation_options="--neighbor b")
    refresh_sites("b")
    assert get_peer_ids("b") == {"a", "c"}


def test_restored_approvals_wait_for_the_first_poll(chain):
    invoke("site backup b backup.zip")
    chain.change_manifest("remove c")
    restore_site("b", "backup.zip", options="--restore-access")
    assert get_peer_ids("b") == set()
    with pytest.raises(InputError, match="site refresh"):
        invoke("site approve b --yes")
    create_poller("b").run_poll()
    assert get_peer_ids("b") == {"a"}


def test_restored_manifest_is_replaced_by_the_published_one(chain):
    invoke("site backup b backup.zip")
    chain.enroll_site("d", invitation_options="--neighbor b")
    refresh_sites("b")
    restore_site("b", "backup.zip", ["region.toml"])
    create_poller("b").run_poll()
    assert get_peer_ids("b") == {"a", "c", "d"}


def test_restored_site_does_not_publish_its_former_address():
    invoke("site backup b backup.zip")
    invoke("site update b --advertise-host new.example.org")
    restore_site("b", "backup.zip")
    invoke("site rotate-certificate b")
    assert read_manifest(MANIFEST).sites["b"].host == "new.example.org"


@pytest.mark.parametrize("trigger", ["move", "rotation", "key switch", "enrollment"])
def test_restored_site_does_not_publish_its_former_detectors(trigger):
    if trigger == "key switch":
        invoke("site rotate-certificate b")
    invoke("site backup b backup.zip")
    if trigger == "key switch":
        make_key_switch_due("b")
        refresh_sites("bba")
    outdated_file = Path("public", get_site_file_name("b")).read_bytes()
    invoke(f"site update b --detectors {write_detectors('b', 7)}")
    restore_site("b", "backup.zip")
    command = {
        "move": "site update b --advertise-host new.example.org",
        "rotation": "site rotate-certificate b",
    }.get(trigger)
    if trigger == "enrollment":
        invoke("site rotate-certificate b --stolen")
        invoke(f"region revoke {MANIFEST} b")
        command = f"site enroll b {invoke(f'region invite {MANIFEST} b')}"
    if command:
        with pytest.raises(InputError, match=r"may be outdated.*site update --detectors"):
            invoke(command)
    problems = refresh_membership(Path("b"), seen_files=[("mirror", outdated_file)])
    assert "manifest_refused" in [problem.code for problem in problems]
    assert len(read_manifest(MANIFEST).sites["b"].detectors) == 7

    with suppress(InputError):  # the registrar takes a revoked site's card only with the invitation
        invoke(f"site update b --detectors {write_detectors('b', 8)}")
    if trigger == "enrollment":
        invoke(command)
    assert refresh_sites("b") == []
    entry = read_manifest(MANIFEST).sites["b"]
    assert entry == read_card(Path("b/card.toml")).build_entry(entry.neighbors)
    assert len(entry.detectors) == 8


def test_restored_site_does_not_publish_its_former_coordinates():
    def move_detectors(latitude):
        rows = "".join(f"b{index},{latitude},5\n" for index in range(6))
        Path("b.csv").write_text(f"detector_id,latitude,longitude\n{rows}")
        invoke("site update b --detectors b.csv")

    move_detectors(50)
    invoke("site backup b backup.zip")
    move_detectors(51)
    restore_site("b", "backup.zip")
    with pytest.raises(InputError, match=r"site update --detectors"):
        invoke("site update b --advertise-host new.example.org")
    assert read_manifest(MANIFEST).coordinates["b0"] == (51, 5)
    move_detectors(51)
    assert read_manifest(MANIFEST).sites["b"].host == "new.example.org"


def test_restored_site_with_the_published_detectors_enrolls_with_a_new_key():
    invoke("site backup b backup.zip")
    restore_site("b", "backup.zip")
    invoke("site rotate-certificate b --stolen")
    invoke(f"region revoke {MANIFEST} b")
    invoke(f"site enroll b {invoke(f'region invite {MANIFEST} b')}")
    assert refresh_sites("b") == []


@pytest.mark.parametrize("source", ["URL", MANIFEST])
def test_backup_from_during_a_rotation_restores_the_new_key(chain, source):
    invoke("site rotate-certificate b")
    invoke("site backup b backup.zip")
    make_key_switch_due("b")
    refresh_sites("bba")
    fingerprint = get_fingerprint("b")
    restore_site("b", "backup.zip")
    invoke(f"site join b {chain.url if source == 'URL' else source} --yes")
    assert get_fingerprint("b") == fingerprint
    assert refresh_sites("b") == [] and get_peer_ids("b") == {"a", "c"}


def test_key_switch_finishes_after_a_crash_at_any_write():
    for write_index in itertools.count():
        previous_fingerprint = get_fingerprint("b")
        invoke("site rotate-certificate b")
        refresh_sites("a")
        make_key_switch_due("b")
        with crash_at_write(write_index) as paths:
            refresh_sites("bb")
        assert refresh_sites("bba") == []
        assert get_fingerprint("b") != previous_fingerprint
        assert read_settings(Path("a")).approved_fingerprints == {"b": (get_fingerprint("b"),)}
        if not paths:
            break
    assert write_index > 5


def test_previous_certificate_stays_published_while_connections_are_renewed(monkeypatch):
    monkeypatch.setattr(membership_refresh, "MIN_CARD_HOLD_S", 600)
    invoke("site rotate-certificate b")
    make_key_switch_due("b")
    poller, previous_fingerprint = create_poller("b"), get_fingerprint("b")
    poller.run_poll()
    invoke("site update a --advertise-host a.example.org")
    poller.run_poll()
    assert get_fingerprint("b") != previous_fingerprint
    assert len(read_manifest(MANIFEST).sites["b"].certificates) == 2
    update_subscription(Path("b"), card_hold_time=1.0)
    poller.run_poll()
    assert len(read_manifest(MANIFEST).sites["b"].certificates) == 1


def test_unblock_resumes_the_exchange_after_a_rotation(chain):
    invoke(f"site join a {chain.url} --no-accept-neighbors")
    invoke("site block a b")
    for option in ("", "--finish"):
        invoke(f"site rotate-certificate b {option}")
        refresh_sites("a")
    assert get_peer_ids("a") == set()
    invoke("site unblock a b")
    assert get_peer_ids("a") == {"b"}


def test_site_sends_its_card_again_if_another_one_is_published(chain):
    shutil.copy("b/card.toml", "outdated.toml")
    invoke("site update b --advertise-host new.example.org")
    chain.change_manifest("add outdated.toml")
    assert refresh_sites("b") == []
    assert read_manifest(MANIFEST).sites["b"].host == "new.example.org"
    version = get_configuration_version(Path("b"))
    refresh_sites("b")
    assert get_configuration_version(Path("b")) == version
    assert not read_subscription(Path("b")).has_unpublished_card(Path("b"))
