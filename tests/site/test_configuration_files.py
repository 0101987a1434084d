"""Hand edits of the shared files at two replicas."""

import math
import re
import signal
from contextlib import closing, suppress
from types import SimpleNamespace
from unittest.mock import ANY, Mock

import pytest
from msgspec.structs import replace

from splitcast.region.annotations import decode_annotations, encode_annotations, read_annotations
from splitcast.region.certificates import generate_peer_identity, read_certificate
from splitcast.region.manifest_file import read_manifest, write_manifest
from splitcast.region.site_configuration import (
    load_site_configuration,
    read_settings,
)
from splitcast.site.configuration_loader import ConfigurationLoader
from splitcast.site.replica import configuration_files
from splitcast.site.replica.migration import migrate_files
from splitcast.site.replica.training import Training
from splitcast.storage.replica_log import ReplicaLogStore
from tests.support.shared_files import ANNOTATION, Site, create_directories, edit_settings


@pytest.fixture
def site(tmp_path, monkeypatch):
    return Site(create_directories(tmp_path, monkeypatch))


def test_edits_of_different_keys_both_hold_and_addresses_stay_local(site):
    before = list(map(read_settings, site.directories))
    tokens = ("n" * 16, "m" * 16, *before[0].read_tokens)
    edit_settings(site.directories[0], retention_days=50, read_tokens=tokens)
    edit_settings(site.directories[1], blocked_neighbors=("b",), write_tokens=())
    site.update_files()
    for directory, settings in zip(site.directories, before, strict=True):
        assert read_settings(directory) == replace(
            settings,
            replica_revision=ANY,
            retention_days=50,
            read_tokens=tokens,
            blocked_neighbors=("b",),
            write_tokens=(),
        )
    assert not site.list_rejected_files()


def test_second_edit_of_a_key_is_kept_as_rejected_but_its_revocation_holds(site):
    edit_settings(site.directories[0], retention_days=50)
    edit_settings(site.directories[1], retention_days=51, read_tokens=())
    site.update_files()
    for settings in map(read_settings, site.directories):
        assert (settings.retention_days, settings.read_tokens) == (50, ())
    (rejected,) = site.list_rejected_files()
    assert "retention_days = 51" in rejected.read_text()


def test_edit_that_is_proposed_again_after_a_crash_does_not_undo_a_revocation(site):
    first, second = site.directories
    edit_settings(first, read_tokens=("n" * 16,))
    files = {
        path: path.read_bytes() for path in (first / "site.toml", first / ".shared-files.json")
    }
    site.update_files()
    edit_settings(second, read_tokens=("m" * 16,))
    site.update_files()
    for path, content in files.items():
        path.write_bytes(content)
    site.restart_replicas()
    site.update_files()
    assert read_settings(first).read_tokens == ("m" * 16,)


def test_invalid_file_is_reported_and_delays_no_other(site):
    first, second = site.directories
    manifest = (first / "region.toml").read_text()
    (second / "region.toml").write_text(manifest[:200])
    (second / "annotations.toml").write_text("broken = [")
    (second / "directory.toml").mkdir()
    edit_settings(second, read_tokens=())
    site.update_files()
    assert site.replicas[1].errors.keys() == {"region.toml", "annotations.toml", "directory.toml"}
    assert read_settings(first).read_tokens == ()
    assert not (first / "annotations.toml").exists()

    (second / "region.toml").unlink()
    (second / "directory.toml").rmdir()
    (first / "annotations.toml").write_text(ANNOTATION.format("x"))
    site.update_files()
    assert not site.replicas[1].errors
    assert (second / "region.toml").read_text() == manifest
    assert [item.id for item in read_annotations(second)] == ["x"]
    assert (second / "annotations.toml.rejected").read_text() == "broken = ["


def test_concurrent_annotations_both_hold_and_deleting_the_file_removes_them(site):
    for directory, annotation_id in zip(site.directories, "xy", strict=True):
        (directory / "annotations.toml").write_text(ANNOTATION.format(annotation_id))
    site.update_files()
    for directory in site.directories:
        assert [item.id for item in read_annotations(directory)] == ["x", "y"]
    (site.directories[1] / "annotations.toml").unlink()
    site.update_files()
    assert not any(map(read_annotations, site.directories))


@pytest.mark.parametrize(
    "changes",
    [{"model": {"updates_per_data_day": math.inf}}, {"model": {"unknown": 1}}, {"site_id": "b"}],
)
def test_setting_with_which_no_replica_starts_is_rejected_but_its_revocation_holds(site, changes):
    before = list(map(read_settings, site.directories))
    edit_settings(site.directories[1], read_tokens=(), **changes)
    site.update_files()
    for directory, settings in zip(site.directories, before, strict=True):
        assert read_settings(directory) == replace(settings, replica_revision=ANY, read_tokens=())
    assert site.list_rejected_files() == [site.directories[1] / "site.toml.rejected"]


def test_manifest_without_the_site_is_rejected(site):
    path = site.directories[1] / "region.toml"
    manifest = path.read_text()
    path.write_text(re.sub(r'(?<=sites\.)a\b|(?<=")a(?=")', "c", manifest))
    assert read_manifest(path).sites.keys() == {"b", "c"}
    site.update_files()
    for directory in site.directories:
        assert (directory / "region.toml").read_text() == manifest
    assert site.list_rejected_files() == [path.with_name("region.toml.rejected")]


def test_file_whose_name_is_not_utf8_stays_local(site):
    (site.directories[0] / "z\udcfcrich.toml").write_text("a = 1\n")
    version = site.configuration.version
    site.update_files()
    assert site.configuration.version == version


@pytest.mark.parametrize(
    ("pattern", "replacement"),
    [(r"interval_s = 60", "interval_s = 300"), (r"(BEGIN CERTIFICATE-----(\\n|\n))M", r"\1")],
)
def test_manifest_with_which_no_replica_starts_is_rejected(site, pattern, replacement):
    load_site_configuration(site.directories[0]).record_parameters()
    paths = [directory / "region.toml" for directory in site.directories]
    content = paths[0].read_text()
    paths[0].write_text(re.sub(pattern, replacement, content))
    site.update_files()
    assert paths[1].read_text() == content
    assert site.list_rejected_files() or site.replicas[0].errors


@pytest.mark.parametrize("is_file_written", [False, True])
def test_crash_while_a_file_is_written_is_no_hand_edit(site, monkeypatch, is_file_written):
    approved = read_settings(site.directories[0]).approved_fingerprints
    edit_settings(site.directories[0], approved_fingerprints={})
    site.replicas[0].update_files(site.configuration)
    swap_content = configuration_files.swap_content

    def write_and_crash(*arguments):
        if is_file_written:
            swap_content(*arguments)
        raise SystemExit

    with monkeypatch.context() as crash, pytest.raises(SystemExit):
        crash.setattr(configuration_files, "swap_content", write_and_crash)
        site.replicas[1].update_files(site.configuration)
    edit_settings(site.directories[0], approved_fingerprints=approved)
    site.restart_replicas()
    site.update_files()
    for directory in site.directories:
        assert read_settings(directory).approved_fingerprints == approved
    assert not site.list_rejected_files()


def test_edit_from_before_the_first_start_does_not_revive_a_revoked_token(site):
    directory, tokens = site.directories[0], read_settings(site.directories[0]).read_tokens
    first_origins = configuration_files.read_unedited_origins(directory)
    for read_tokens in (("n" * 16, *tokens), tokens):
        edit_settings(directory, read_tokens=read_tokens)
        site.update_files()
    revision = first_origins["site.toml"].revision  # as in the original directory
    edit_settings(directory, replica_revision=revision, read_tokens=("n" * 16, *tokens))
    configuration_files.write_origins(directory, first_origins)
    site.restart_replicas()
    site.update_files()
    assert [read_settings(each).read_tokens for each in site.directories] == [tokens] * 2


def test_file_that_only_one_replica_of_log_format_1_has_is_shared(site):
    directory = site.directories[1]
    (directory / ".shared-files.json").write_text('{"site.toml": "digest"}')
    (directory / "annotations.toml").write_text(ANNOTATION.format("queued"))
    with closing(ReplicaLogStore(directory / "state")) as store:
        migrate_files(directory, store, store.load_log())
    site.restart_replicas()
    site.update_files()
    assert [item.id for item in read_annotations(site.directories[0])] == ["queued"]


def test_unreadable_file_that_lacks_a_change_fails_the_update(site):
    (site.directories[0] / "annotations.toml").write_text(ANNOTATION.format("closure"))
    (site.directories[1] / "annotations.toml").mkdir()
    site.replicas[1].update_files(site.configuration)
    with pytest.raises(IsADirectoryError):
        site.update_files()


@pytest.mark.parametrize("has_key", [False, True])
def test_unusable_identity_is_not_shared(site, has_key):
    paths = [directory / "identity.pem" for directory in site.directories]
    content, foreign = paths[0].read_bytes(), generate_peer_identity().encode_pem()
    paths[0].write_bytes(foreign if has_key else read_certificate(paths[0]).encode())
    site.update_files()
    assert paths[1].read_bytes() == content


@pytest.mark.parametrize(
    ("later_names", "is_shared"),
    [
        ([], True),
        (["site.toml"], False),
        (["state/replication/data.mdb"], False),
        (["notes/1", "notes/2", "notes/3", "replica.toml"], False),
    ],
)
def test_removal_of_a_directory_is_not_shared(site, monkeypatch, later_names, is_shared):
    removed, other = site.directories
    (removed / "annotations.toml").write_text(ANNOTATION.format("closure"))
    (removed / "notes").mkdir()
    for name in "123":
        (removed / "notes" / name).touch()
    site.update_files()
    paths = [removed / name for name in later_names]
    monkeypatch.setattr(
        configuration_files,
        "time",
        SimpleNamespace(sleep=lambda _: paths and paths.pop(0).unlink()),
    )
    (removed / "annotations.toml").unlink()
    for replica in site.replicas * 2:
        with suppress(FileNotFoundError):
            replica.update_files(site.configuration)
    assert len(read_annotations(other)) == (0 if is_shared else 1)


def test_replica_without_the_weights_applies_the_other_settings(site):
    running = load_site_configuration(site.directories[0])
    edit_settings(running.directory, model={"weights": "own.npz"}, peer_budget_bytes_per_s=20_000)
    configuration, errors, _ = ConfigurationLoader(None).load_changes(running)
    assert configuration.settings.peer_budget_bytes_per_s == 20_000
    assert "own.npz" in errors[0]


def test_card_and_key_of_another_site_are_not_shared(site, tmp_path):
    names = "card.toml", "identity.pem"
    contents = [(site.directories[1] / name).read_bytes() for name in names]
    for name in names:
        (site.directories[0] / name).write_bytes((tmp_path / "sites/b" / name).read_bytes())
    site.update_files()
    assert [(site.directories[1] / name).read_bytes() for name in names] == contents


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="CF14: each change rewrites the file")
def test_large_annotations_are_encoded_within_two_seconds():
    (annotation,) = decode_annotations(ANNOTATION.format("event").encode())
    detector_ids = tuple(f"detector-{index}" for index in range(5000))
    annotations = [replace(annotation, id=str(x), detectors=detector_ids) for x in range(1000)]

    def raise_timeout(*_):
        raise TimeoutError

    previous_handler = signal.signal(signal.SIGVTALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_VIRTUAL, 2)
    try:
        decode_annotations(encode_annotations(annotations))
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, previous_handler)


def test_elected_replica_reports_that_it_cannot_train_with_an_invalid_key(site):
    configuration, channel = load_site_configuration(site.directories[0]), Mock()
    (configuration.directory / "identity.pem").write_text("invalid")
    assert not Training(channel, Mock(), Mock(), Mock(), Mock())._can_start_engine(configuration)


@pytest.mark.parametrize("replacement", ["retention_days = 400 days", 'api_host = "localhost"'])
def test_replica_with_rejected_settings_applies_a_committed_manifest(site, replacement):
    rejecting, other = site.directories
    running, loader = load_site_configuration(rejecting), ConfigurationLoader(None)
    path, key = rejecting / "site.toml", replacement.partition(" ")[0]
    path.write_text(re.sub(f"{key} = .*", replacement, path.read_text()))
    write_manifest(other / "region.toml", replace(running.manifest, revision=99))
    site.update_files()
    result = loader.load_changes(running)
    assert result.configuration.manifest.revision == 99
    assert result.configuration.settings.api_host == running.settings.api_host
    assert len(result.errors) == 1


@pytest.mark.parametrize("has_new_address", [False, True])
def test_replica_with_a_rejected_file_applies_committed_settings(site, has_new_address):
    rejecting, other = site.directories
    running, loader = load_site_configuration(rejecting), ConfigurationLoader(None)
    if has_new_address:
        edit_settings(rejecting, api_host="localhost")
    else:
        (rejecting / "region.toml").write_text("invalid")
    edit_settings(other, fallback="strict")
    site.update_files()
    result = loader.load_changes(running)
    assert result.configuration.settings.fallback == "strict"
    assert result.configuration.settings.api_host == running.settings.api_host
    assert len(result.errors) == 1
