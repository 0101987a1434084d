"""The life-cycle commands on directories, without running sites."""

import os
import re
import threading
from pathlib import Path
from unittest import mock

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from splitcast.admin import site_directory
from splitcast.cli import cluster, credentials, enrollment, membership, region
from splitcast.errors import InputError
from splitcast.http.tls import ServerContexts, read_pem_files
from splitcast.region.certificates import read_certificate
from splitcast.region.detector_details import read_detector_details
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest import compute_manifest_digest, matches_manifest_digest
from splitcast.region.manifest_file import read_manifest, write_manifest
from splitcast.region.membership import read_card
from splitcast.region.topology import extract_site_manifests
from splitcast.settings.site_configuration import (
    load_site_configuration,
    read_settings,
    write_settings,
)
from splitcast.system.files import replace_file, write_toml

MANIFEST = Path("region.toml")


def invoke(command, arguments):
    result = CliRunner().invoke(command, arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout.strip()


def initialize_site(site_id, options=""):
    Path(f"{site_id}.csv").write_text(f"detector_id\n{site_id}1\n{site_id}2\n")
    invoke(
        enrollment.initialize_site,
        f"{site_id} --site-id {site_id} --detectors {site_id}.csv {options}",
    )


def join_region(site_id, options=""):
    return invoke(enrollment.join_region, f"{site_id} {MANIFEST} {options}")


def publish_card(site_id, options=""):
    return invoke(membership.add_sites, f"{MANIFEST} {site_id}/card.toml {options}")


def get_peers(site_id):
    return load_site_configuration(Path(site_id)).peers


def get_certificate(site_id):
    return read_certificate(Path(site_id, "identity.pem"))


@pytest.fixture(autouse=True)
def three_sites(tmp_path, monkeypatch):
    """Sites a and b are joined neighbors; c is listed and has no neighbor."""
    monkeypatch.chdir(tmp_path)
    invoke(region.initialize_region, f"{MANIFEST} --time-zone UTC")
    for site_id in "abc":
        initialize_site(site_id)
        publish_card(site_id)
    Path("links.csv").write_text("from_detector,to_detector\na2,b1\n")
    invoke(membership.add_sites, f"{MANIFEST} --links links.csv")
    for site_id in "ab":
        join_region(site_id, "--yes")


def test_region_has_no_default_time_zone():
    result = CliRunner().invoke(region.initialize_region, "other.toml")
    assert "pass --time-zone" in result.output
    assert not Path("other.toml").exists()


def test_only_a_removal_advances_the_removal_revision():
    assert read_manifest(MANIFEST).removal_revision == 0
    invoke(membership.disconnect_sites, f"{MANIFEST} a b")
    revision = read_manifest(MANIFEST).revision
    invoke(membership.connect_sites, f"{MANIFEST} a c")
    assert read_manifest(MANIFEST).removal_revision == revision


def test_secrets_are_only_in_private_files():
    settings = read_settings(Path("a"))
    secrets = ("PRIVATE KEY", *settings.read_tokens, *settings.write_tokens)
    for path in (MANIFEST, *Path("a").glob("*.*")):
        has_secret = any(secret in path.read_text() for secret in secrets)
        assert has_secret == (path.name in ("site.toml", "identity.pem", "api-key.pem"))
        assert path.stat().st_mode & 0o777 == (0o600 if has_secret else 0o644)


def test_init_never_overwrites():
    certificate = get_certificate("a")
    with pytest.raises(InputError, match="already exists"):
        initialize_site("a")
    with pytest.raises(InputError, match="already exists"):
        invoke(region.initialize_region, str(MANIFEST))
    assert (
        read_manifest(MANIFEST).sites["a"].certificates == (get_certificate("a"),) == (certificate,)
    )


@pytest.mark.parametrize(
    ("options", "uses_https"),
    [
        ("", False),
        ("--https", True),
        ("--api-host 0.0.0.0", True),
        ("--api-host :: --plain-http", False),
    ],
)
def test_https_is_the_default_off_loopback(options, uses_https):
    initialize_site("d", options)
    assert read_settings(Path("d")).uses_https == uses_https


def test_listen_and_advertised_addresses_are_separate():
    initialize_site("d", "--advertise-host d.example --advertise-port 443 --peer-port 7000")
    card, settings = read_card(Path("d/card.toml")), read_settings(Path("d"))
    assert (card.host, card.peer_port) == ("d.example", 443)
    assert (settings.peer_host, settings.peer_port, settings.api_host) == (
        "0.0.0.0",
        7000,
        "127.0.0.1",
    )


def test_new_neighbor_needs_approval():
    invoke(membership.connect_sites, f"{MANIFEST} a c")
    with pytest.raises(InputError, match="neighbor 'c' has a new certificate"):
        join_region("a")
    with pytest.raises(InputError, match="no neighbor has fingerprint"):
        join_region("a", "--approve 1234")
    Path("a/region.toml").write_bytes(MANIFEST.read_bytes())
    assert list(get_peers("a")) == ["b"]
    fingerprint = compute_fingerprint(get_certificate("c"))
    assert fingerprint in join_region("a", f"--approve {fingerprint}")
    assert list(get_peers("a")) == ["b", "c"]


def test_approval_covers_only_the_named_fingerprint():
    for site_id in "ab":
        invoke(membership.connect_sites, f"{MANIFEST} {site_id} c")
    join_region("c", f"--approve {compute_fingerprint(get_certificate('b'))}")
    assert list(get_peers("c")) == ["b"]


def test_replaced_key_of_an_approved_neighbor_needs_approval():
    invoke(enrollment.initialize_site, "other --site-id b --detectors b.csv")
    with pytest.raises(InputError, match="--replace-identity"):
        publish_card("other")
    publish_card("other", "--replace-identity")
    Path("a/region.toml").write_bytes(MANIFEST.read_bytes())
    assert get_peers("a") == {}
    with pytest.raises(InputError, match="another certificate for this site"):
        join_region("b", "--yes")


@pytest.mark.parametrize("options", ["", "--yes"])
def test_older_manifest_cannot_bring_back_a_removed_site(options):
    older = MANIFEST.read_bytes()
    invoke(membership.remove_site, f"{MANIFEST} b")
    join_region("a")
    join_region("a")  # the same revision is allowed
    joined = Path("a/region.toml").read_bytes()
    MANIFEST.write_bytes(older)
    with pytest.raises(InputError, match="revision 4, but this site has joined revision 5"):
        join_region("a", options)
    assert (get_peers("a"), Path("a/region.toml").read_bytes()) == ({}, joined)


def test_two_sites_cannot_share_a_certificate():
    card = replace(read_card(Path("b/card.toml")), site_id="copy", detectors=("copy1",))
    write_toml(Path("c/card.toml"), card)
    with pytest.raises(InputError, match="list the same certificate"):
        publish_card("c")


@pytest.mark.parametrize(
    ("command", "arguments"), [(membership.disconnect_sites, "b a"), (membership.remove_site, "b")]
)
def test_removal_revokes_the_approval(command, arguments):
    invoke(command, f"{MANIFEST} {arguments}")
    join_region("a")
    assert get_peers("a") == read_settings(Path("a")).approved_fingerprints == {}


def test_block_survives_a_join():
    with pytest.raises(InputError, match="not among the neighbors"):
        invoke(enrollment.block_neighbor, "a B")
    invoke(enrollment.block_neighbor, "a b")
    assert "blocked" in join_region("a", "--yes")
    assert get_peers("a") == {}
    invoke(enrollment.unblock_neighbor, "a b")
    assert list(get_peers("a")) == ["b"]


def test_only_the_operator_changes_its_detectors():
    write_toml(Path("c/card.toml"), replace(read_card(Path("a/card.toml")), detectors=("a1",)))
    assert "region.toml: a, b\n" in publish_card("c")
    with pytest.raises(InputError, match="differ in detector 'a2'"):
        join_region("a", "--yes")
    Path("a.csv").write_text("detector_id\na1\n")
    invoke(enrollment.update_site, "a --detectors a.csv")
    join_region("a")
    manifest = load_site_configuration(Path("a")).manifest
    assert (manifest.sites["a"].detectors, manifest.links) == (("a1",), ())


def test_join_refuses_parameters_that_invalidate_the_state():
    manifest = read_manifest(MANIFEST)
    parameters = replace(manifest.parameters, step_period_s=1.0)
    write_manifest(MANIFEST, replace(manifest, parameters=parameters))
    with pytest.raises(InputError, match="changes step_period_s"):
        join_region("a", "--yes")


def test_join_accepts_a_unit_only_while_it_is_unspecified():
    def write_unit(path, unit):
        manifest = read_manifest(path)
        parameters = replace(manifest.parameters, target="speed", unit=unit)
        write_manifest(path, replace(manifest, parameters=parameters))

    write_unit(Path("a/region.toml"), "unspecified")
    write_unit(MANIFEST, "mph")
    join_region("a", "--yes")
    assert load_site_configuration(Path("a")).manifest.parameters.unit == "mph"
    write_unit(MANIFEST, "km/h")
    with pytest.raises(InputError, match="changes unit from 'mph' to 'km/h'"):
        join_region("a", "--yes")


@pytest.mark.parametrize(
    ("own_unit", "manifest_unit", "expected_unit"),
    [
        ("mph", "km/h", "mph"),
        ("km/h", "mph", "km/h"),
        ("km/h", "unspecified", "km/h"),
        ("unspecified", "mph", "mph"),
    ],
)
def test_join_keeps_the_unit_of_the_stored_speeds(own_unit, manifest_unit, expected_unit):
    for path, unit in ((Path("a/region.toml"), own_unit), (MANIFEST, manifest_unit)):
        manifest = read_manifest(path)
        parameters = replace(manifest.parameters, speed_unit=unit)
        write_manifest(path, replace(manifest, parameters=parameters))
    excerpt = extract_site_manifests(read_manifest(MANIFEST))["a"]
    digest = load_site_configuration(Path("a")).manifest_digest
    assert matches_manifest_digest(excerpt, digest) == (own_unit == expected_unit)
    output = CliRunner().invoke(enrollment.join_region, f"a {MANIFEST}").stderr
    joined = load_site_configuration(Path("a")).manifest
    assert joined.parameters.speed_unit == expected_unit
    assert f"this site uses {expected_unit}" in output
    assert matches_manifest_digest(excerpt, compute_manifest_digest(joined))


def test_join_names_the_remedy_for_a_card_from_an_old_backup():
    old_card = Path("a/card.toml").read_bytes()
    Path("a.csv").write_text("detector_id\na1\na2\na3\n")
    invoke(enrollment.update_site, "a --detectors a.csv")
    publish_card("a")
    Path("a/card.toml").write_bytes(old_card)
    with pytest.raises(InputError, match=r"restore.*site update --detectors"):
        join_region("a")
    invoke(enrollment.update_site, "a --detectors a.csv")
    join_region("a")


def test_rotation_cannot_finish_before_the_certificate_is_published():
    old_certificate = get_certificate("a")
    assert invoke(credentials.rotate_certificate, "a") == invoke(
        credentials.rotate_certificate, "a"
    )
    with pytest.raises(InputError, match="does not list the new certificate"):
        invoke(credentials.rotate_certificate, "a --finish")
    assert get_certificate("a") == old_certificate


def test_token_rotation_with_overlap():
    old_token = invoke(credentials.print_token, "a write")
    new_token = invoke(credentials.rotate_token, "a write --keep-old")
    assert read_settings(Path("a")).write_tokens == (new_token, old_token)
    invoke(credentials.rotate_token, "a write --finish")
    assert read_settings(Path("a")).write_tokens == (new_token,)


def test_both_listeners_cannot_have_the_same_address():
    with pytest.raises(InputError, match="both 7101"):
        initialize_site("d", "--peer-port 7101")
    initialize_site("d", "--peer-port 7101 --peer-host 127.0.0.2")
    assert read_settings(Path("d")).peer_port == 7101


def test_a_manifest_is_created_with_its_directory():
    invoke(region.initialize_region, "new/region.toml --time-zone UTC")
    assert read_manifest(Path("new/region.toml")).sites == {}


def test_a_site_directory_is_not_taken_for_a_region_directory():
    with pytest.raises(InputError, match="splitcast site run"):
        invoke(cluster.print_inventory, "a")


def get_link_ends():
    return [(link.from_detector, link.to_detector) for link in read_manifest(MANIFEST).links]


def test_wrong_link_and_the_edge_that_it_made_can_be_removed():
    revision = read_manifest(MANIFEST).revision
    Path("links.csv").write_text("from,to\na2,b1\na1,c1\n")
    invoke(membership.add_sites, f"{MANIFEST} --links links.csv")
    Path("links.csv").write_text("from,to\na2,b1\na1,b2\n")
    assert "such as a1 to c1" in invoke(membership.add_sites, f"{MANIFEST} --links links.csv")
    invoke(membership.add_sites, f"{MANIFEST} --links links.csv --replace-links")
    assert get_link_ends() == [("a2", "b1"), ("a1", "b2")]
    invoke(membership.remove_link, f"{MANIFEST} a1 b2")
    publish_card("a")
    manifest = read_manifest(MANIFEST)
    assert (get_link_ends(), manifest.sites["a"].neighbors) == ([("a2", "b1")], ("b",))
    assert manifest.revision == revision + 4
    join_region("a")
    assert read_manifest(Path("a/region.toml")).revision == revision + 4


def test_colliding_ids_are_reported_with_link_errors_and_can_be_qualified():
    Path("d.csv").write_text("detector_id,name\na1,Bridge\n")
    invoke(enrollment.initialize_site, "d --site-id d --detectors d.csv")
    Path("links.csv").write_text("from,to\nx,b1\na1,y\n")
    with pytest.raises(InputError, match=r"(?s)--qualify-ids.*line 2.*'x'.*line 3.*'y'"):
        publish_card("d", "--links links.csv")
    invoke(enrollment.update_site, "d --detectors d.csv --qualify-ids")
    publish_card("d")
    assert read_manifest(MANIFEST).sites["d"].detectors == ("d/a1",)
    assert read_detector_details(Path("d"))["d/a1"].name == "Bridge"
    assert "Bridge" not in MANIFEST.read_text() + Path("d/card.toml").read_text()
    invoke(enrollment.update_site, "d --detectors d.csv")
    assert read_card(Path("d/card.toml")).detectors == ("d/a1",)


def test_suggested_links_can_be_added():
    Path("a.csv").write_text("id,lat,lon\na1,52.000,4\na2,52.005,4\n")
    Path("c.csv").write_text("id,lat,lon\nc1,52.010,4\nc2,52.015,4\n")
    for site_id in "ac":
        invoke(enrollment.update_site, f"{site_id} --detectors {site_id}.csv")
    Path("links.csv").write_text("from,to\na1,a2\nc1,c2\n")
    invoke(
        membership.add_sites,
        f"{MANIFEST} a/card.toml c/card.toml --links links.csv --replace-links",
    )
    suggestions = invoke(membership.print_link_suggestions, str(MANIFEST))
    assert suggestions == "from_detector,to_detector,distance_m,note\na2,c1,556,a to c"
    Path("links.csv").write_text(suggestions)
    invoke(membership.add_sites, f"{MANIFEST} --links links.csv")
    assert read_manifest(MANIFEST).sites["a"].neighbors == ("c",)


def test_key_rotation_replaces_an_operator_token_that_follows_from_the_key():
    path = Path("a/site.toml")
    path.write_text(re.sub(r"operator_tokens = \[[^]]*]", "", path.read_text()))
    [derived_token] = read_settings(Path("a")).operator_tokens
    invoke(credentials.rotate_certificate, "a")
    publish_card("a")
    join_region("a", "--yes")
    output = invoke(credentials.rotate_certificate, "a --finish")
    [token] = read_settings(Path("a")).operator_tokens
    assert token != derived_token and "operator token" in output


def test_new_owner_of_a_former_id_does_not_inherit_its_coordinates():
    Path("old.csv").write_text("detector_id,latitude,longitude\nb1,52.0,5.0\nb2,52.001,5.0\n")
    Path("new.csv").write_text("detector_id\nb1\n")
    invoke(enrollment.update_site, "b --detectors old.csv")
    publish_card("b")
    invoke(enrollment.update_site, "b --detectors old.csv --qualify-ids")
    invoke(enrollment.update_site, "c --detectors new.csv")
    publish_card("b", "c/card.toml")
    assert "b1" not in read_manifest(MANIFEST).coordinates


@pytest.mark.parametrize("order", ["cb", "bc"])
def test_both_owners_of_a_former_id_keep_their_coordinates_in_any_card_order(order):
    Path("old.csv").write_text("detector_id,latitude,longitude\nb1,48.0,2.0\nb2,48.1,2.0\n")
    invoke(enrollment.update_site, "b --detectors old.csv")
    publish_card("b")
    link_count = len(read_manifest(MANIFEST).links)
    Path("new.csv").write_text("detector_id,latitude,longitude\nb1,52.0,5.0\n")
    invoke(enrollment.update_site, "b --detectors old.csv --qualify-ids")
    invoke(enrollment.update_site, "c --detectors new.csv")
    link_count -= sum("c" in x.from_detector + x.to_detector for x in read_manifest(MANIFEST).links)
    publish_card(order[0], f"{order[1]}/card.toml")
    manifest = read_manifest(MANIFEST)
    assert manifest.coordinates == {"b1": (52.0, 5.0), "b/b1": (48.0, 2.0), "b/b2": (48.1, 2.0)}
    assert len(manifest.links) == link_count
    assert all("b1" not in (link.from_detector, link.to_detector) for link in manifest.links)


@pytest.mark.parametrize("order", ["cb", "bc"])
def test_sites_that_a_moved_detector_links_become_neighbors(order):
    for site_id, rows in (("b", "b2"), ("c", "c1\nc2\nb1")):
        Path("new.csv").write_text(f"detector_id\n{rows}\n")
        invoke(enrollment.update_site, f"{site_id} --detectors new.csv")
    publish_card(order[0], f"{order[1]}/card.toml")
    assert read_manifest(MANIFEST).sites["c"].neighbors == ("a",)


def load_api_identity(site_id):
    ServerContexts(read_pem_files(*load_site_configuration(Path(site_id)).api_tls_files))


@pytest.fixture
def https_site():
    write_settings(Path("a"), replace(read_settings(Path("a")), https="always"))


def test_concurrent_api_rotations_leave_a_matching_key(https_site, monkeypatch):
    rival = threading.Thread(target=site_directory.write_api_identity, args=(Path("a"), []))

    def replace_after_rival(path, *arguments):
        if path.name == "api-certificate.pem" and threading.current_thread() is not rival:
            rival.start()
            rival.join(0.5)  # it times out while this thread holds the lock
        replace_file(path, *arguments)

    monkeypatch.setattr(site_directory, "replace_file", replace_after_rival)
    invoke(credentials.rotate_api_certificate, "a")
    rival.join()
    load_api_identity("a")


def test_interrupted_api_rotations_leave_a_matching_key(https_site):
    for rename_count in (1, 2, 0, 1, 2, 2):
        results = [mock.DEFAULT] * rename_count + [OSError("interrupted")]
        with (
            mock.patch("os.replace", wraps=os.replace, side_effect=results),
            pytest.raises(OSError, match="interrupted"),
        ):
            invoke(credentials.rotate_api_certificate, "a")
        load_api_identity("a")
    invoke(credentials.rotate_api_certificate, "a")
    load_api_identity("a")
    assert [path.name for path in Path("a").glob("api-key*")] == ["api-key.pem"]


def test_a_move_names_the_rotation_that_https_clients_need(https_site):
    arguments = "a --advertise-host new.example"
    assert "rotate-api-certificate" in invoke(enrollment.update_site, arguments)
    invoke(credentials.rotate_api_certificate, "a")
    assert "rotate-api-certificate" not in invoke(enrollment.update_site, arguments)
