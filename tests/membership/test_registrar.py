"""Invitations, and what a member may change through the registrar."""

import http.client
import itertools
import shutil
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from splitcast.admin.membership_refresh import sign_card
from splitcast.errors import InputError
from splitcast.region.card_requests import (
    CardRequest,
    decode_invitation,
    send_request,
    sign_request,
)
from splitcast.region.certificates import generate_peer_identity
from splitcast.region.downloads import DownloadError, download_file
from splitcast.region.manifest_file import read_manifest
from splitcast.region.membership import read_card
from splitcast.region.signatures import decode_site_key, endorse_certificate, follow_endorsements
from splitcast.registrar import service
from splitcast.settings.site_configuration import read_settings
from splitcast.settings.subscription import read_subscription, write_subscription
from tests.support.cluster import wait_until
from tests.support.membership import (
    MANIFEST,
    get_fingerprint,
    get_peer_ids,
    invoke,
    run_registrar,
    write_detectors,
)


def invite_site(site_id, options="--links links.csv"):
    return invoke(f"region invite {MANIFEST} {site_id} {options}")


def enroll_site(site_id, invitation=None, directory=None):
    invitation = invitation or invite_site(site_id)
    detectors = write_detectors(site_id)
    return invoke(f"site enroll {directory or site_id} {invitation} --detectors {detectors} --yes")


@pytest.fixture(autouse=True)
def url(tmp_path, monkeypatch):
    """Neighbors a and b have enrolled, and have approved each other."""
    monkeypatch.chdir(tmp_path)
    invoke(f"region init {MANIFEST} --time-zone UTC")
    Path("links.csv").write_text("from_detector,to_detector\na4,a5\na5,b0\nb5,c0\n")
    with run_registrar() as url:
        for site_id in "ab":
            enroll_site(site_id)
        invoke("site refresh a")
        invoke("site approve a --yes")
        yield url


def send_card(url, signer, card):
    manifest = read_manifest(MANIFEST)
    request = CardRequest(
        card=card, region_id=manifest.parameters.region_id, revision=manifest.revision
    )
    key = decode_site_key(Path(signer, "identity.pem").read_bytes())
    send_request(url, sign_request(request, key))


def test_enrollment_adds_the_links_whose_other_end_exists():
    assert len(read_manifest(MANIFEST).links) == 2
    enroll_site("c", invite_site("c", "--neighbor a"))  # b's invitation had the link to c
    assert get_peer_ids("c") == {"a", "b"}
    invoke("site refresh a")
    assert get_peer_ids("a") == {"b"}  # the registrar adds no recipient


def test_invitation_works_once_and_can_be_repeated_by_its_site():
    invitation = invite_site("c")
    enroll_site("c", invitation)
    with pytest.raises(DownloadError, match="used, replaced or unknown"):
        enroll_site("c", invitation, "thief")
    enroll_site("c", invitation)
    invoke(f"region remove {MANIFEST} c")
    with pytest.raises(DownloadError, match="used, replaced or unknown"):
        enroll_site("c", invitation)


def test_concurrent_uses_of_an_invitation_admit_one(url):
    invitation = decode_invitation(invite_site("c"))
    for index in range(4):
        invoke(f"site init c{index} --site-id c --detectors {write_detectors('c')}")
    requests = [sign_card(Path(f"c{index}"), invitation) for index in range(4)]
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(send_request, url, request) for request in requests]
    assert sum(future.exception() is None for future in futures) == 1


def test_expired_replaced_or_incomplete_invitation_is_refused():
    replaced = invite_site("c")
    expired = invite_site("c", "--valid-hours 0")
    with pytest.raises(DownloadError, match="has expired"):
        enroll_site("c", expired)
    with pytest.raises(DownloadError, match="used, replaced or unknown"):
        enroll_site("c", replaced)
    with pytest.raises(InputError, match="incomplete"):
        enroll_site("c", invite_site("c")[:-4])
    assert "c" not in read_manifest(MANIFEST).sites


def test_invitation_admits_only_its_site_id(url):
    invitation = decode_invitation(invite_site("c"))
    invite_site("d")
    invoke(f"site init d --site-id d --detectors {write_detectors('d')}")
    with pytest.raises(DownloadError, match="used, replaced or unknown"):
        send_request(url, sign_card(Path("d"), invitation))


def test_member_changes_only_its_own_card(url):
    manifest = read_manifest(MANIFEST)
    own, other = (read_card(Path(site_id, "card.toml")) for site_id in "ab")
    for card, cause in [
        (replace(other, host="a.example.org"), "no such key"),
        (replace(other, certificates=own.certificates), "no such key"),
        (replace(own, site_id="c", detectors=("c0",)), "no such key"),
        (replace(own, detectors=(*own.detectors, "b0")), "belongs to site 'b'"),
        (replace(own, certificates=(*own.certificates, *other.certificates)), "of site 'b'"),
        (replace(own, detectors=("a0", "a0")), "distinct detectors"),
        (replace(own, certificates=("text",)), "invalid certificate"),
        (replace(own, host="no host"), "neither an IP address"),
    ]:
        with pytest.raises(DownloadError, match=cause):
            send_card(url, "a", card)
    send_card(url, "a", replace(own, coordinates={"b0": (1.0, 2.0)}))
    assert read_manifest(MANIFEST) == manifest


def test_member_gains_no_edge_by_listing_the_detector_of_a_pending_link(url):
    card = read_card(Path("a/card.toml"))
    invoke(f"region disconnect {MANIFEST} a b")
    send_card(url, "a", replace(card, detectors=(*card.detectors, "c0")))
    assert read_manifest(MANIFEST).sites["a"].neighbors == ()


def test_one_command_moves_a_site_and_a_replay_cannot_undo_it(url):
    invoke("site update a --advertise-host first.example.org")
    recorded = sign_card(Path("a"))
    invoke("site update a --advertise-host second.example.org")
    with pytest.raises(DownloadError, match="older than the site's published card"):
        send_request(url, recorded)
    invoke("site refresh b")
    assert read_manifest(Path("b/region.toml")).sites["a"].host == "second.example.org"


def test_one_command_changes_the_detectors():
    invoke(f"site update a --detectors {write_detectors('a', 8)}")
    for site_id in "ab":
        invoke(f"site refresh {site_id}")
        assert "a7" in read_manifest(Path(site_id, "region.toml")).sites["a"].detectors


def test_rotation_finishes_by_itself_after_its_delay():
    old_fingerprint = get_fingerprint("b")
    invoke("site rotate-certificate b")
    subscription = read_subscription(Path("b"))
    assert subscription.key_switch_time > 0
    assert get_fingerprint("b") == old_fingerprint
    write_subscription(Path("b"), replace(subscription, key_switch_time=1.0))
    for site_id in "bba":
        invoke(f"site refresh {site_id}")
    assert get_fingerprint("b") != old_fingerprint
    assert read_settings(Path("a")).approved_fingerprints == {"b": (get_fingerprint("b"),)}


def test_revocation_stops_a_thief_who_has_rotated_the_key(url):
    invoke("site rotate-certificate b")
    invoke(f"region revoke {MANIFEST} b")
    wait_until(lambda: invoke("site refresh a") and not get_peer_ids("a"))
    with pytest.raises(DownloadError, match="no such key"):
        send_card(url, "b", read_card(Path("b/card.toml")))

    invoke("site rotate-certificate b --stolen")
    invoke(f"site enroll b {invite_site('b', '')}")
    invoke("site refresh a")
    assert get_peer_ids("a") == set()
    invoke(f"site approve a {get_fingerprint('b')}")
    assert get_peer_ids("a") == {"b"}
    assert len(read_manifest(MANIFEST).links) == 2


def test_registrar_serves_only_published_files_and_survives_bad_requests(url):
    for path in ("/", "/sites/", "/../region.maintainer-key", "/sites/../../region.toml"):
        with pytest.raises(DownloadError, match="404"):
            download_file(url + path)
    for body, length, status in [(b"{", "1", 400), (b"[" * 9999, "9999", 400), (b"", "-1", 413)]:
        with closing(http.client.HTTPConnection(url.removeprefix("http://"))) as connection:
            connection.request("POST", "/cards", body, {"Content-Length": length})
            assert connection.getresponse().status == status
    enroll_site("c")


def test_refused_enrollment_keeps_the_invitation_and_can_qualify_its_ids():
    command = f"site enroll c {invite_site('c')} --detectors a.csv"
    with pytest.raises(DownloadError, match="--qualify-ids"):
        invoke(command)
    invoke(f"{command} --qualify-ids")
    assert "c/a0" in read_manifest(MANIFEST).sites["c"].detectors


def alter_certificate(old, new):
    certificate = ssl.PEM_cert_to_DER_cert(generate_peer_identity().certificate_pem)
    assert old in certificate
    return ssl.DER_cert_to_PEM_cert(certificate.replace(old, new))


def test_no_card_of_a_member_stops_the_registrar_or_a_neighbor(url):
    manifest, card = read_manifest(MANIFEST), read_card(Path("a/card.toml"))
    unknown_algorithm = alter_certificate(b"\x2b\x65\x70\x03\x21", b"\x2b\x65\x7f\x03\x21")
    unknown_version = alter_certificate(b"\xa0\x03\x02\x01\x02", b"\xa0\x03\x02\x01\x07")
    endorsement = endorse_certificate(Path("a/identity.pem"), "a", card.certificates[0])
    padded = replace(endorsement, previous_certificate=f"text\n{endorsement.previous_certificate}")
    for changes in [
        {"certificates": (*card.certificates, unknown_algorithm)},
        {"certificates": (*card.certificates, unknown_version)},
        {"endorsements": (replace(endorsement, previous_certificate=unknown_algorithm),)},
        {"endorsements": (padded,)},
        {"host": "fe80::1%a\r\nHeader: value"},
    ]:
        with pytest.raises(DownloadError, match="answers 400"):
            send_card(url, "a", replace(card, **changes))
    assert read_manifest(MANIFEST) == manifest
    # A card that the maintainer has added by hand can still have such endorsements.
    invalid = [
        replace(endorsement, previous_certificate=x) for x in (unknown_algorithm, unknown_version)
    ]
    assert follow_endorsements("a", (), [*invalid, padded]) == set()


@contextmanager
def fail_next_write(name):
    """The files are then as after a crash of the registrar at its call of `name`."""
    write_file, calls = getattr(service, name), itertools.count()

    def fail_once(*arguments):
        if next(calls) == 0:
            raise OSError("No space left on device")
        write_file(*arguments)

    with mock.patch.object(service, name, fail_once):
        yield


@pytest.mark.parametrize("name", ["replace_file", "write_state"])
def test_interrupted_enrollment_can_be_repeated_and_loses_no_link(name):
    Path("own.csv").write_text("from_detector,to_detector\nc5,d0\n")
    invitation = invite_site("c", "--neighbor a --links own.csv")
    with fail_next_write(name), pytest.raises(DownloadError, match="503"):
        enroll_site("c", invitation)
    enroll_site("c", invitation)
    with pytest.raises(DownloadError, match="used, replaced or unknown"):
        enroll_site("c", invitation, "thief")
    enroll_site("d", invite_site("d", ""))
    assert read_manifest(MANIFEST).sites["c"].neighbors == ("a", "b", "d")


@pytest.mark.parametrize("name", ["replace_file", "write_state"])
def test_interrupted_change_of_a_card_can_be_repeated(name):
    with fail_next_write(name), pytest.raises(InputError, match="503"):
        invoke("site update a --advertise-host new.example.org")
    invoke("site refresh a")
    assert read_manifest(Path("a/region.toml")).sites["a"].host == "new.example.org"


def test_removal_cancels_an_open_invitation():
    invoke(f"region revoke {MANIFEST} b")
    invitations = {site_id: invite_site(site_id) for site_id in "bc"}
    for site_id, invitation in invitations.items():
        invoke(f"region remove {MANIFEST} {site_id}")
        with pytest.raises(DownloadError, match="used, replaced or unknown"):
            enroll_site(site_id, invitation)


def test_site_restored_from_before_a_move_can_publish_its_former_address():
    invoke("site backup a backup.zip")
    invoke("site update a --advertise-host new.example.org")
    shutil.rmtree("a")
    invoke("site restore a backup.zip")
    invoke("site refresh a")
    assert read_manifest(MANIFEST).sites["a"].host == "new.example.org"
    invoke("site update a --advertise-host 127.0.0.1")
    assert read_manifest(MANIFEST).sites["a"].host == "127.0.0.1"


def test_replacing_a_stolen_maintainer_key_cancels_open_invitations():
    invitation = invite_site("c")
    invoke(f"region rotate-key {MANIFEST} --stolen")
    with pytest.raises(DownloadError, match="used, replaced or unknown"):
        enroll_site("c", invitation)
    assert "c" not in read_manifest(MANIFEST).sites
