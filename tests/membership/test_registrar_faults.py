"""No removal, revocation or link is lost by a mistaken card, a rollback or a concurrent command."""

import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec import json
from msgspec.structs import replace

from splitcast.admin.membership_refresh import sign_card
from splitcast.errors import InputError, LockTimeoutError
from splitcast.region.downloads import DownloadError, get_site_file_name
from splitcast.region.manifest_file import read_manifest, write_manifest
from splitcast.region.membership import read_card
from splitcast.region.signed_files import FileVersion
from splitcast.registrar.admission import CardBatch, decode_request
from splitcast.registrar.state import read_state
from splitcast.system.files import lock_file, replace_file, write_toml
from tests.membership.support import refresh_sites
from tests.support.membership import MANIFEST, get_peer_ids, invoke, write_detectors

pytestmark = pytest.mark.usefixtures("chain")


def list_links():
    return {(link.from_detector, link.to_detector) for link in read_manifest(MANIFEST).links}


def update_detectors(site_id, detector_ids, options=""):
    Path("list.csv").write_text("\n".join(["detector_id", *detector_ids]))
    return invoke(f"site update {site_id} --detectors list.csv {options}")


def test_links_return_with_their_detectors():
    links = list_links()
    assert "Retired 6 of 6 detectors" in update_detectors("a", ["new"])
    update_detectors("b", ["b5"])
    assert list_links() == {("b5", "c0")}
    invoke("site update a --detectors a.csv")
    assert list_links() == links - {("a5", "b0")}
    invoke("site update b --detectors b.csv --qualify-ids")
    assert list_links() == {("a4", "a5"), ("a5", "b/b0"), ("b/b5", "c0")}


def test_links_return_with_a_card_that_the_maintainer_adds(chain):
    links = list_links()
    write_toml(Path("wrong.toml"), replace(read_card(Path("a/card.toml")), detectors=("new",)))
    chain.change_manifest("add wrong.toml")
    chain.change_manifest("add a/card.toml")
    assert list_links() == links


def test_retired_link_returns_neither_for_another_site_nor_after_its_removal(chain):
    update_detectors("a", ["a4"])
    update_detectors("c", ["c0", "a5"])
    assert list_links() == {("b5", "c0")}
    update_detectors("c", ["c0"])
    update_detectors("a", ["a4", "a5"])
    chain.change_manifest("unlink a4 a5")
    for detector_ids in (["a5"], ["a4", "a5"]):
        update_detectors("a", detector_ids)
    assert list_links() == {("a5", "b0"), ("b5", "c0")}


def test_waiting_links_follow_qualified_ids(chain):
    Path("links.csv").write_text("from_detector,to_detector\nd5,e0\nd4,f0\n")
    chain.enroll_site("d")
    invitation = invoke(f"region invite {MANIFEST} f --links links.csv")
    invoke("site update d --detectors d.csv --qualify-ids")
    chain.enroll_site("e")
    invoke(f"site enroll f {invitation} --detectors {write_detectors('f')}")
    assert {("d/d5", "e0"), ("d/d4", "f0")} <= list_links()


@pytest.mark.parametrize("keeps_published", [True, False])
def test_restored_registrar_revokes_and_readmits_nobody(chain, keeps_published):
    chain.back_up_registrar("copy")
    for port in (1, 2, 3):
        invoke(f"site update a --advertise-port {port}")
    chain.change_manifest("remove c")
    refresh_sites("b")
    file_path = Path("public", get_site_file_name("b"))
    superseded_file = file_path.read_bytes()
    chain.restore_registrar("copy", keeps_published)
    chain.change_manifest("revoke a")
    assert refresh_sites("b") == []
    assert get_peer_ids("b") == set()
    file_path.write_bytes(superseded_file)  # as on a mirror that is behind
    assert refresh_sites("b") == ["manifest_refused"]
    for port in range(1, 6):
        invoke(f"site update c --advertise-port {port}")
    for option in ("", "--finish"):  # a new key does not help either
        invoke(f"site rotate-certificate c {option}")
        assert refresh_sites("b") == [] and get_peer_ids("b") == set()
    invoke("site approve b --yes")
    assert get_peer_ids("b") == {"c"}


def test_site_sends_a_restored_registrar_its_later_detectors(chain):
    chain.back_up_registrar("copy")
    invoke(f"site update b --detectors {write_detectors('b', 8)}")
    chain.restore_registrar("copy", keeps_published=False)
    assert refresh_sites("b") == []
    assert "b7" in read_manifest(MANIFEST).sites["b"].detectors


@pytest.mark.parametrize(("applied_age_s", "is_superseded"), [(60, True), (-86_400, False)])
def test_higher_revision_with_an_earlier_signature_needs_a_wrong_clock(
    applied_age_s, is_superseded
):
    now = int(time.time())
    applied = FileVersion(5, now - applied_age_s)
    assert FileVersion(9, now - 120).is_superseded(applied, applied) == is_superseded


@pytest.mark.parametrize("is_seen", [True, False])
def test_policy_approves_a_neighbor_that_the_maintainer_connects_again(chain, is_seen):
    chain.change_manifest("disconnect a b")
    refresh_sites("b" * is_seen)
    chain.change_manifest("connect a b")
    refresh_sites("b")
    assert get_peer_ids("b") == {"a", "c"}


@pytest.mark.parametrize("command", ["remove c", "revoke c", "disconnect b c"])
def test_outdated_manifest_gets_no_current_revision(chain, command):
    shutil.copy(MANIFEST, "outdated.toml")
    chain.change_manifest(command)
    shutil.copy("outdated.toml", MANIFEST)
    with pytest.raises(InputError, match="503"):
        invoke("site update a --advertise-host a.example.org")
    with pytest.raises(InputError, match="outdated copy"):
        invoke(f"region connect {MANIFEST} a c")
    refresh_sites("b")
    assert get_peer_ids("b") == {"a"}


@pytest.mark.parametrize("command", ["remove", "revoke"])
def test_withdrawn_key_is_not_published_with_a_revision_set_by_hand(chain, command):
    outdated = read_manifest(MANIFEST)
    chain.change_manifest(f"{command} c")
    write_manifest(MANIFEST, replace(outdated, revision=100))
    with pytest.raises(InputError, match=re.escape(f"`region {command}` has withdrawn")):
        invoke(f"region publish {MANIFEST} public")
    chain.change_manifest(f"{command} c")
    assert refresh_sites("b") == [] and get_peer_ids("b") == {"a"}


def test_revoked_key_cannot_return_but_a_removed_one_can(chain):
    chain.change_manifest("revoke c")
    with pytest.raises(DownloadError, match="is revoked"):
        chain.enroll_site("c")
    with pytest.raises(InputError, match="is revoked"):
        invoke(f"region add {MANIFEST} c/card.toml --replace-identity")
    chain.change_manifest("remove a")
    refresh_sites("b")
    chain.enroll_site("a")
    refresh_sites("b")
    assert get_peer_ids("b") == {"a"}


def test_revocation_covers_a_stolen_key_that_its_thief_has_rotated(chain):
    shutil.copytree("c", "thief")
    for option in ("", "--finish"):
        invoke(f"site rotate-certificate thief {option}")
    chain.change_manifest("revoke c")
    with pytest.raises(DownloadError, match="is revoked"):
        chain.enroll_site("c")


def test_card_that_takes_back_a_waiting_one_is_not_confirmed():
    published = decode_request(json.encode(sign_card(Path("a"))))
    write_toml(Path("a/card.toml"), replace(read_card(Path("a/card.toml")), host="wrong"))
    batch = CardBatch(read_manifest(MANIFEST), read_state(MANIFEST))
    batch.add_request(*decode_request(json.encode(sign_card(Path("a")))), 0)
    with pytest.raises(InputError, match="repeat the request"):
        batch.add_request(*published, 0)


def test_lock_outlasts_the_replacement_of_its_file():
    def try_lock():
        with lock_file(path, 0):
            pass

    (path := Path("file")).touch()
    with ThreadPoolExecutor(1) as executor:
        with lock_file(path):
            replace_file(path, b"content")
            assert isinstance(executor.submit(try_lock).exception(), LockTimeoutError)
        executor.submit(try_lock).result()
