"""A replicated site's documents change only by command, such as `site apply`."""

import random
import re
import shutil
import tomllib
from datetime import UTC, datetime
from random import Random
from unittest.mock import Mock

import msgspec
import pytest
import rtoml
from click.testing import CliRunner
from msgspec.structs import replace

from splitcast.admin.document_copies import EDITABLE_NAMES, apply_document, export_document
from splitcast.admin.document_editing import edit_settings
from splitcast.cli.settings import apply_settings, print_settings
from splitcast.errors import InputError
from splitcast.region.documents import DOCUMENT_NAMES
from splitcast.replica import documents
from splitcast.replica.document_cache import list_ignored_files, read_cached_values
from splitcast.replica.role import ReplicaRole
from splitcast.replication import configuration as configuration_module
from splitcast.server.configuration_loader import ConfigurationLoader
from splitcast.settings.annotations import (
    Annotation,
    AnnotationList,
    decode_annotations,
    encode_annotations,
    insert_annotations,
    read_annotations,
)
from splitcast.settings.site_configuration import load_site_configuration, read_settings
from splitcast.storage.backup.backup_file import create_backup, open_backup, restore_backup
from tests.support.cluster import create_two_site_region
from tests.support.documents import ANNOTATION, LoggedSite, create_replica_directories


@pytest.fixture
def site(tmp_path, monkeypatch):
    return LoggedSite(tmp_path, monkeypatch)


@pytest.fixture(params=["unreplicated", "unstarted", "replicated"])
def directories(request, tmp_path, monkeypatch):
    """The directories at which commands work."""
    if request.param == "unreplicated":
        return [create_two_site_region(tmp_path) / "sites/a"]
    if request.param == "unstarted":
        return create_replica_directories(tmp_path)[:1]
    return LoggedSite(tmp_path, monkeypatch).directories


def apply_text(directory, text, overwrite=False, name=None):
    (path := directory.parent / "edited.toml").write_text(text)
    return apply_document(directory, path, name, overwrite)[1]


def print_document(directory, name="site.toml"):
    return export_document(directory, name).decode()


def change_settings(directory, **changes):
    edit_settings(directory, lambda settings: replace(settings, **changes))


def add_token(text, token):
    return text.replace("read_tokens = [", f'read_tokens = ["{token}", ')


def test_printed_settings_apply_with_their_edit(directories, tmp_path):
    before = list(map(read_settings, directories))
    text = CliRunner().invoke(print_settings, [str(directories[0])]).output
    text = text.replace("retention_days = 400", "retention_days = 50")
    (path := tmp_path / "copy.txt").write_text(text.replace("\n", "\r\n"), "utf-8-sig")
    outputs = [
        CliRunner().invoke(apply_settings, [str(directories[-1]), str(path)]).output
        for _ in range(2)
    ]
    assert outputs[0] == "Applied to site.toml:\n  change setting retention_days\n"
    assert outputs[1] == "site.toml has this content already.\n"
    assert list(map(read_settings, directories)) == [replace(x, retention_days=50) for x in before]


def test_every_unedited_document_changes_nothing(directories):
    for name in EDITABLE_NAMES:
        assert apply_text(directories[0], print_document(directories[0], name)) == []


@pytest.mark.parametrize("seed", range(3))
def test_copy_applies_only_to_the_state_from_which_it_was_printed(directories, seed):
    generator, tokens = random.Random(seed), set(read_settings(directories[0]).read_tokens)
    copies, change_count, outcomes = [], 0, set()
    for number in range(50):
        directory, action = generator.choice(directories), generator.random()
        if action < 0.3 or not copies:
            token = f"token-{number:016}"
            copies.append(
                (change_count, add_token(print_document(directory), token), tokens | {token})
            )
        elif action < 0.55 and len(tokens) > 1:
            revoked = read_settings(directory).read_tokens[0]
            tokens, change_count = tokens - {revoked}, change_count + 1
            change_settings(directory, read_tokens=read_settings(directory).read_tokens[1:])
        else:
            printed_count, text, listed = generator.choice(copies[-3:])
            outcomes.add(printed_count == change_count)
            if printed_count == change_count:
                assert apply_text(directory, text)
                tokens, change_count = listed, change_count + 1
            elif listed != tokens:
                with pytest.raises(InputError, match="has changed since"):
                    apply_text(directory, text)
        assert all(set(read_settings(each).read_tokens) == tokens for each in directories)
    assert outcomes == {False, True}


def test_copy_stays_outdated_after_the_log_has_forgotten_the_revocation(site, monkeypatch):
    monkeypatch.setattr(configuration_module, "MAX_DELETED_ITEM_COUNT", 2)
    directory, tokens = site.directories[0], read_settings(site.directories[0]).read_tokens
    apply_text(directory, text := add_token(print_document(directory), "n" * 16))
    change_settings(directory, read_tokens=tokens)
    for annotations in (ANNOTATION.format("x") + ANNOTATION.format("y"), ""):
        apply_text(directory, annotations, overwrite=True, name="annotations.toml")
    with pytest.raises(InputError, match="has changed since"):
        apply_text(directory, text)


def test_generated_file_needs_overwrite_and_then_revokes(directories):
    directory, old_token = directories[0], read_settings(directories[0]).read_tokens[0]
    text = print_document(directory).partition("\n")[2].replace(old_token, "n" * 16)
    with pytest.raises(InputError, match=f"remove read_tokens ...{old_token[-4:]}") as refusal:
        apply_text(directory, text, name="site.toml")
    assert old_token not in str(refusal.value)
    assert read_settings(directory).read_tokens == (old_token,)
    apply_text(directory, text, overwrite=True, name="site.toml")
    assert read_settings(directories[-1]).read_tokens == ("n" * 16,)


def test_old_annotations_keep_a_newer_closure(directories):
    empty = print_document(directories[0], "annotations.toml")
    apply_text(directories[-1], empty + ANNOTATION.format("newer"))
    with pytest.raises(InputError, match="remove annotation newer"):
        apply_text(directories[0], empty + ANNOTATION.format("older"))
    assert [each.id for each in read_annotations(directories[0])] == ["newer"]


def test_change_of_another_document_outdates_no_copy(directories):
    text = add_token(print_document(directories[0]), "n" * 16)
    annotations = print_document(directories[0], "annotations.toml") + ANNOTATION.format("closure")
    assert apply_text(directories[0], annotations) == ["add annotation closure"]
    assert apply_text(directories[0], text) == ["add read_tokens ...nnnn"]


@pytest.mark.parametrize(
    ("name", "pattern", "replacement"),
    [
        ("site.toml", 'site_id = "a"', 'site_id = "b"'),
        ("site.toml", r"\[model\]", "[model]\nunknown = 1"),
        ("site.toml", r"\[model\]", '[model]\nweights = "absent.npz"'),
        ("site.toml", "retention_days = 400", "retention_days = 400 days"),
        ("site.toml", "retention_days", "retention_day"),
        ("region.toml", "interval_s = 60", "interval_s = 300"),
        ("region.toml", r'(?<=[."])a\b(?=["\]])', "c"),
        ("card.toml", 'site_id = "a"', 'site_id = "b"'),
        ("card.toml", r"detectors = \[", 'detectors = ["new", "new",'),
        ("annotations.toml", r"\Z", "[[annotations]]"),
        ("sources.toml", r"\Z", "loops = 1"),
    ],
)
def test_document_with_which_no_site_starts_is_refused(directories, name, pattern, replacement):
    text = print_document(directories[0], name)
    with pytest.raises(InputError, match="nothing was changed"):
        apply_text(directories[0], re.sub(pattern, replacement, text), overwrite=True)
    assert print_document(directories[0], name) == text


def test_card_with_the_certificate_of_another_site_is_refused(directories, tmp_path):
    text = (tmp_path / "sites/b/card.toml").read_text().replace('site_id = "b"', 'site_id = "a"')
    (path := tmp_path / "card.toml").write_text(text)
    with pytest.raises(InputError, match="this site's certificate"):
        apply_document(directories[0], path, None, overwrite=True)


def test_site_without_replicas_keeps_comments_and_gets_addresses(tmp_path):
    directory = create_two_site_region(tmp_path) / "sites/a"
    text = print_document(directory).replace('api_host = "127.0.0.1"', 'api_host = "::1"  # why')
    apply_text(directory, text)
    assert (directory / "site.toml").read_text() == text.partition("\n")[2]
    assert (directory / "site.toml").stat().st_mode & 0o777 == 0o600


def test_addresses_of_a_replica_are_not_shared(site):
    text = print_document(site.directories[0])
    assert "api_port" not in tomllib.loads(text)
    with pytest.raises(InputError, match=r"listen\.toml"):
        apply_text(site.directories[0], f"api_port = 1\n{text}")


@pytest.mark.parametrize("seed", range(3))
def test_file_at_a_replica_never_applies_and_is_reported(site, tmp_path, seed):
    generator, directory = random.Random(seed), site.directories[0]
    assert [path.name for path in directory.iterdir() if path.name in DOCUMENT_NAMES] == [
        "card.toml"
    ]
    running, dropped = load_site_configuration(directory), set()
    for number in range(15):
        name = generator.choice(DOCUMENT_NAMES)
        other_path = tmp_path / "sites/b" / name
        valid = other_path.read_text() if other_path.exists() else ANNOTATION.format("dropped")
        (directory / name).write_text(text := generator.choice([valid, "", "invalid ["]))
        dropped.add(name)
        change_settings(site.directories[1], retention_days=number + 1)
        result = ConfigurationLoader(None).load_changes(running)
        assert not result.errors
        assert result.configuration.settings == replace(running.settings, retention_days=number + 1)
        assert result.configuration.manifest == running.manifest
        assert read_annotations(directory) == ()
        assert read_cached_values(directory) == site.configuration.get_values()
        assert set(list_ignored_files(directory)) == dropped
        assert (directory / name).read_text() == text


def test_damaged_cache_is_written_again_unless_the_replica_is_being_deleted(site):
    directory = site.directories[0]
    (directory / ".shared/region.toml").unlink()
    (directory / ".shared/annotations.toml").write_text(ANNOTATION.format("closure"))
    site.update_caches()
    assert read_cached_values(directory) == site.configuration.get_values()
    shutil.rmtree(directory / ".shared")
    (directory / "listen.toml").unlink()
    with pytest.raises(FileNotFoundError):
        site.update_caches()
    assert not (directory / ".shared").exists()


def test_backup_has_the_committed_documents_and_no_dropped_file(site, tmp_path):
    directory = site.directories[0]
    change_settings(directory, retention_days=50)
    shutil.copy(tmp_path / "sites/b/site.toml", directory)
    (directory / "annotations.toml").write_text(ANNOTATION.format("dropped"))
    restored = tmp_path / "restored"
    restore_backup(create_backup(directory, tmp_path / "a.zip")[0], restored, restore_access=True)
    assert (read_settings(restored), read_annotations(restored)) == (read_settings(directory), ())
    assert not {"replica-key.pem", "listen.toml"} & {path.name for path in restored.iterdir()}
    other_path = create_backup(tmp_path / "sites/b", tmp_path / "b.zip")[0]
    with pytest.raises(InputError, match="does not match"), open_backup(other_path, directory):
        pass


def test_replica_without_the_weights_applies_the_other_settings(site):
    running = load_site_configuration(site.directories[0])
    change_settings(running.directory, model={"weights": "own.npz"}, peer_budget_bytes_per_s=20_000)
    configuration, errors, _ = ConfigurationLoader(None).load_changes(running)
    assert configuration.settings.peer_budget_bytes_per_s == 20_000
    assert "own.npz" in errors[0]


def test_replica_with_an_edited_address_applies_committed_documents(site):
    running, path = (
        load_site_configuration(site.directories[0]),
        site.directories[0] / "listen.toml",
    )
    path.write_text(re.sub("api_host = .*", 'api_host = "localhost"', path.read_text()))
    change_settings(site.directories[1], fallback="strict")
    text = print_document(site.directories[1], "region.toml")
    apply_text(site.directories[1], re.sub("revision = .*", "revision = 99", text))
    configuration, errors, _ = ConfigurationLoader(None).load_changes(running)
    assert configuration.settings == replace(running.settings, fallback="strict")
    assert (configuration.manifest.revision, len(errors)) == (99, 1)


def test_elected_replica_reports_that_it_cannot_train_with_an_invalid_key(site):
    configuration, channel = load_site_configuration(site.directories[0]), Mock()
    configuration.identity_path.unlink()
    configuration.identity_path.write_text("invalid")
    assert not ReplicaRole(channel, Mock(), Mock(), Mock(), Mock())._can_start_engine(configuration)


@pytest.mark.parametrize(
    "max_share",
    [
        1,
        pytest.param(
            0.5,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="CF14: each change rewrites the file"
            ),
        ),
    ],
)
def test_new_annotation_parses_little_of_the_others(monkeypatch, max_share):
    (annotation,) = decode_annotations(ANNOTATION.format("event").encode())
    detector_ids = tuple(f"detector-{index}" for index in range(5000))
    content = encode_annotations([replace(annotation, id="large", detectors=detector_ids)])
    monkeypatch.setattr("rtoml.loads", loads := Mock(wraps=rtoml.loads))
    monkeypatch.setattr("tomllib.loads", None)  # which is 7 times slower
    assert len(decode_annotations(insert_annotations(content, [annotation], annotation.start))) == 2
    assert sum(len(call.args[0]) for call in loads.call_args_list[:-1]) <= max_share * len(content)


def test_any_note_and_detector_id_is_read_back(tmp_path):
    (annotation,), choice = decode_annotations(ANNOTATION.format("event").encode()), Random(0)
    texts = ["".join(choice.choices("a \"'\\\r\n\t\0\x7fü\ufeff#", k=x % 7)) for x in range(900)]
    expected = tuple(
        replace(annotation, id=f"{index:03}", note=text, detectors=(text,))
        for index, text in enumerate(texts)
    )
    (tmp_path / "annotations.toml").write_bytes(content := encode_annotations(expected))
    assert decode_annotations(content) == read_annotations(tmp_path) == expected
    assert msgspec.convert(msgspec.toml.decode(content), AnnotationList).annotations == expected
    assert decode_annotations(encode_annotations([])) == ()


def test_annotations_with_one_id_both_stay():
    start = datetime(2027, 1, 8, tzinfo=UTC)
    first = Annotation(id="x", kind="closure", start=start, end=start, detectors=("a0",))
    content = encode_annotations([first, replace(first, detectors=("a1",))])
    values = documents.decode_file("annotations.toml", content)
    assert documents.encode_file("annotations.toml", values) == content
