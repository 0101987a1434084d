"""The revision in a shared file tells a hand edit from an old copy."""

import codecs
import errno
import os
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec import UNSET

from splitcast.region.annotations import read_annotations
from splitcast.region.site_configuration import read_settings
from splitcast.replication.configuration import (
    MAX_DELETED_ITEM_COUNT,
    Change,
    Configuration,
    apply_change,
)
from splitcast.site.replica import configuration_files
from splitcast.site.replica.documents import read_values
from tests.support.shared_files import ANNOTATION, Site, create_directories, edit_settings

NEW_TOKEN = "new-token-" * 4


@pytest.fixture
def site(tmp_path, monkeypatch):
    return Site(create_directories(tmp_path, monkeypatch))


def change_tokens(site, directory, *tokens):
    """Return the first replica's site.toml from before the change."""
    content = (site.directories[0] / "site.toml").read_bytes()
    edit_settings(directory, write_tokens=tokens)
    site.update_files()
    return content


def restart_site(site):
    site.restart_replicas()
    site.update_files()


def read_write_tokens(site):
    (tokens,) = {read_settings(directory).write_tokens for directory in site.directories}
    return tokens


@pytest.mark.parametrize("is_restarted", [False, True])
def test_old_copy_with_a_new_time_revives_no_token(site, is_restarted):
    copied = site.directories[0]
    (copied / "site.toml").write_bytes(change_tokens(site, copied, NEW_TOKEN))
    edit_settings(copied, retention_days=50)
    if is_restarted:
        site.restart_replicas()
    site.update_files()
    assert read_write_tokens(site) == (NEW_TOKEN,)
    assert read_settings(site.directories[1]).retention_days == 50
    assert site.list_rejected_files() == [copied / "site.toml.rejected"]


@pytest.mark.parametrize("times", [None, (1000, 1000)])
def test_copy_from_before_the_first_replica_changes_nothing(site, times):
    copied, version = site.directories[0], site.configuration.version
    edit_settings(copied, replica_revision=UNSET, write_tokens=("revoked-token-" * 2,))
    (copied / "annotations.toml").write_text(ANNOTATION.format("deleted"))
    os.utime(copied / "site.toml", times)
    restart_site(site)
    assert site.configuration.version == version
    assert "revoked-token-" * 2 not in read_write_tokens(site)
    assert not read_annotations(copied)
    assert len(site.list_rejected_files()) == 2


def test_old_copy_deletes_no_newer_file(site):
    copied, other = site.directories
    content = (copied / "site.toml").read_bytes()
    (other / "annotations.toml").write_text(ANNOTATION.format("closure"))
    site.update_files()
    (copied / "site.toml").write_bytes(content)
    (copied / "annotations.toml").unlink()
    site.update_files()
    assert all(map(read_annotations, site.directories))


def test_old_copy_revokes_no_newer_token(site):
    copied, other = site.directories
    tokens = NEW_TOKEN, *read_write_tokens(site)
    (copied / "site.toml").write_bytes(change_tokens(site, other, *tokens))
    restart_site(site)
    assert read_write_tokens(site) == tokens


def test_revocation_in_an_old_copy_applies(site):
    copied, other = site.directories
    change_tokens(site, other, "revoked-token-" * 2, *read_write_tokens(site))
    content = change_tokens(site, other, NEW_TOKEN, "revoked-token-" * 2)  # which changes its rank
    (copied / "site.toml").write_bytes(content)
    edit_settings(copied, write_tokens=())
    restart_site(site)
    assert read_write_tokens(site) == (NEW_TOKEN,)


def test_revocation_that_restores_earlier_values_applies(site):
    edited, other = site.directories
    tokens = read_write_tokens(site)
    change_tokens(site, other, NEW_TOKEN, *tokens)
    edit_settings(edited, write_tokens=tokens)
    os.utime(edited / "site.toml", (1000, 1000))
    restart_site(site)
    assert read_write_tokens(site) == tokens
    assert not site.list_rejected_files()


def test_old_copy_does_not_bring_a_deleted_file_back(site):
    path = site.directories[0] / "annotations.toml"
    path.write_text(ANNOTATION.format("closure"))
    site.update_files()
    copy = path.rename(path.with_suffix(".copy"))
    site.update_files()
    copy.rename(path)
    restart_site(site)
    assert not any(map(read_annotations, site.directories))


def test_old_copy_revives_no_token_whose_deletion_was_dropped(site):
    copied, other = site.directories
    content = change_tokens(site, other, NEW_TOKEN)
    keys = [f"annotation/{index}" for index in range(MAX_DELETED_ITEM_COUNT)]
    site.commit_plan(lambda _: dict.fromkeys(keys))
    (copied / "site.toml").write_bytes(content)
    restart_site(site)
    assert read_write_tokens(site) == (NEW_TOKEN,)


def test_second_save_of_an_editor_applies(site):
    edited, tokens = site.directories[0], read_write_tokens(site)
    (edited / "site.toml").write_bytes(change_tokens(site, edited, NEW_TOKEN, *tokens))
    site.update_files()
    assert read_write_tokens(site) == tokens
    assert not site.list_rejected_files()


def test_edit_during_the_write_of_a_revision_applies(site, monkeypatch):
    edited, replace_file = site.directories[0], configuration_files.replace_file

    def edit_and_replace(path, *arguments):
        if path.name == configuration_files.STAGED_FILE and read_settings(edited).write_tokens:
            edit_settings(edited, write_tokens=(), retention_days=51)
        replace_file(path, *arguments)

    monkeypatch.setattr(configuration_files, "replace_file", edit_and_replace)
    edit_settings(edited, retention_days=50)
    site.update_files()
    assert read_write_tokens(site) == ()
    assert read_settings(site.directories[1]).retention_days == 51


def test_generated_settings_apply_with_the_revision_current(site):
    edit_settings(site.directories[0], replica_revision="current", write_tokens=(NEW_TOKEN,))
    restart_site(site)
    assert read_write_tokens(site) == (NEW_TOKEN,)
    assert read_settings(site.directories[0]).replica_revision != "current"


def test_revision_keeps_the_rest_of_an_edited_file(site):
    path = site.directories[0] / "site.toml"
    text = path.read_text().replace("retention_days = 400", "retention_days = 50  # by contract")
    path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    lines = path.read_bytes().splitlines(keepends=True)
    site.update_files()
    first_line, *other_lines = path.read_bytes().splitlines(keepends=True)
    assert first_line.startswith(codecs.BOM_UTF8)
    assert first_line != lines[0]
    assert other_lines == lines[1:]
    assert [read_settings(each).retention_days for each in site.directories] == [50, 50]


def test_revision_does_not_replace_a_symbolic_link(site, tmp_path):
    (site.directories[0] / "annotations.toml").symlink_to(target := tmp_path / "linked")
    for annotation_id in "xy":
        target.write_text(ANNOTATION.format(annotation_id))
        site.update_files()
        assert [item.id for item in read_annotations(site.directories[1])] == [annotation_id]


def test_revision_of_another_file_is_ignored(site):
    edited, other = site.directories
    for name in ("first", "second"):
        (edited / f"{name}.toml").write_text(f"{name} = 1\n")
        site.update_files()
    (edited / "second.toml").write_bytes((edited / "first.toml").read_bytes())
    site.update_files()
    assert (other / "second.toml").read_text().endswith("first = 1\n")


def test_revocation_applies_after_a_crash_that_followed_the_addition(site, monkeypatch):
    edited, tokens = site.directories[0], read_write_tokens(site)

    def commit_and_crash(plan):
        site.commit_plan(plan)
        raise SystemExit

    monkeypatch.setattr(site.replicas[0], "_commit_plan", commit_and_crash)
    with pytest.raises(SystemExit):
        change_tokens(site, edited, NEW_TOKEN, *tokens)
    edit_settings(edited, write_tokens=tokens)
    restart_site(site)
    assert read_write_tokens(site) == tokens


def test_revision_waits_for_a_writer_that_has_the_file_open(site):
    path = site.directories[0] / "annotations.toml"
    with path.open("a") as file:
        for annotation_id in "xyz":
            print(ANNOTATION.format(annotation_id), file=file, flush=True)
            site.update_files()
    site.update_files()
    assert [len(read_annotations(each)) for each in site.directories] == [3, 3]
    assert "replica_revision" in path.read_text()


def test_file_that_cannot_be_replaced_needs_no_revision(site, monkeypatch):
    edited, replace_path, attempts = site.directories[0], Path.replace, []

    def replace_unless_mounted(path, target):
        if target == edited / "site.toml":
            attempts.append(target)
            raise OSError(errno.EBUSY, "Device or resource busy")
        return replace_path(path, target)

    monkeypatch.setattr(Path, "replace", replace_unless_mounted)
    for tokens in ((NEW_TOKEN,), ()):
        edit_settings(edited, write_tokens=tokens)
        restart_site(site)
        assert read_write_tokens(site) == tokens
    assert len(attempts) == 2  # each one causes another update


@pytest.mark.parametrize("is_restarted", [False, True])
def test_edit_that_was_staged_in_a_shared_file_applies(site, is_restarted):
    path, (token,) = site.directories[0] / "site.toml", read_write_tokens(site)
    (staged_path := path.with_name("site.new.toml")).write_bytes(path.read_bytes())
    site.update_files()
    staged_path.write_text(staged_path.read_text().replace(token, NEW_TOKEN))
    staged_path.rename(path)
    if is_restarted:
        site.restart_replicas()
    site.update_files()
    assert read_write_tokens(site) == (NEW_TOKEN,)
    assert not (staged_path.exists() or site.list_rejected_files())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RH4: it equals an old copy")
def test_master_copy_revokes_its_own_token_after_a_restart(site):
    edited, tokens = site.directories[0], read_write_tokens(site)
    (edited / "site.toml").write_bytes(change_tokens(site, edited, NEW_TOKEN, *tokens))
    restart_site(site)
    assert read_write_tokens(site) == tokens


def test_copy_from_the_replicas_before_a_restore_revives_no_token(site):
    copied = site.directories[0]
    content = change_tokens(site, copied, NEW_TOKEN)
    first_change = Change("initial", (0, 0), site.configuration.get_values())
    site.configuration = apply_change(Configuration(), first_change, (2, 1))
    restart_site(site)
    (copied / "site.toml").write_bytes(content)
    restart_site(site)
    assert read_write_tokens(site) == (NEW_TOKEN,)


def test_content_that_follows_a_truncation_applies(site):
    edited, other = (directory / "annotations.toml" for directory in site.directories)
    other.write_text(ANNOTATION.format("x"))
    site.update_files()
    text = edited.read_text() + ANNOTATION.format("y")
    with edited.open("w") as file:
        site.update_files()
        file.write(text)
    site.update_files()
    assert [item.id for item in read_annotations(other.parent)] == ["x", "y"]
    assert not site.list_rejected_files()


def test_settings_of_another_user_get_a_revision(site, monkeypatch):
    monkeypatch.setattr(configuration_files.fcntl, "fcntl", Mock(side_effect=PermissionError))
    copied = site.directories[0]
    (copied / "site.toml").write_bytes(change_tokens(site, copied, NEW_TOKEN))
    restart_site(site)
    assert read_write_tokens(site) == (NEW_TOKEN,)


def test_revocation_in_an_old_copy_leaves_no_gap_in_the_ranks(site):
    copied, other = site.directories
    change_tokens(site, other, "second-token-" * 2, *read_write_tokens(site))
    content = change_tokens(site, other, NEW_TOKEN, *read_write_tokens(site))
    (copied / "site.toml").write_bytes(content)
    edit_settings(copied, write_tokens=("second-token-" * 2,))
    restart_site(site)
    assert read_write_tokens(site) == (NEW_TOKEN, "second-token-" * 2)
    assert read_values(other, "site.toml").items() <= site.configuration.get_values().items()


def test_slow_redirection_of_an_earlier_revision_deletes_nothing(site):
    edited, other = (directory / "annotations.toml" for directory in site.directories)
    other.write_text(ANNOTATION.format("x"))
    site.update_files()
    text = edited.read_text() + ANNOTATION.format("y")
    other.write_text(other.read_text() + ANNOTATION.format("z"))
    site.update_files()
    with edited.open("w") as file:
        site.update_files()
        file.write(text)
    site.update_files()
    assert [item.id for item in read_annotations(other.parent)] == ["x", "y", "z"]


def test_first_part_of_an_earlier_revision_revokes_nothing(site):
    copied, other = site.directories
    content = change_tokens(site, other, NEW_TOKEN, *read_write_tokens(site))
    offset = content.index(b"[approved_fingerprints")
    with (copied / "site.toml").open("wb", buffering=0) as file:
        file.write(content[:offset])
        site.update_files()
        file.write(content[offset:])
    site.update_files()
    assert read_settings(other).approved_fingerprints


def test_first_part_of_the_current_revision_revokes_nothing(site):
    path, other = site.directories[0] / "site.toml", site.directories[1]
    head, separator, tail = path.read_bytes().partition(b"[approved_fingerprints")
    with path.open("wb", buffering=0) as file:
        for part in (head, separator + tail):
            file.write(part)
            site.update_files()
            assert read_settings(other).approved_fingerprints
    site.update_files()
    assert not site.list_rejected_files()


def test_first_part_of_the_current_revision_deletes_nothing(site):
    edited, other = (directory / "annotations.toml" for directory in site.directories)
    other.write_text(ANNOTATION.format("x") + ANNOTATION.format("y"))
    site.update_files()
    head, separator, tail = edited.read_bytes().rpartition(b"[[annotations]]")
    with edited.open("wb", buffering=0) as file:
        file.write(head)
        site.update_files()
        other.write_text(other.read_text() + ANNOTATION.format("z"))
        site.update_files()
        file.write(separator + tail)
    site.update_files()
    assert [item.id for item in read_annotations(other.parent)] == ["x", "y", "z"]


@pytest.mark.parametrize("has_revision", [True, False])
def test_old_copy_in_a_symbolic_link_revives_no_token(site, tmp_path, has_revision):
    path = site.directories[0] / "site.toml"
    if not has_revision:  # as in a file that was a link at the first start
        edit_settings(path.parent, replica_revision=UNSET)
        configuration_files.write_origins(path.parent, {})
    path.symlink_to(path.rename(tmp_path / "linked"))
    text, (token,) = path.read_text(), read_write_tokens(site)
    restart_site(site)
    for content in (text.replace(token, NEW_TOKEN), text):
        path.write_text(content)
        restart_site(site)
    assert read_write_tokens(site) == (NEW_TOKEN,)
    assert site.list_rejected_files() == [path.with_name("site.toml.rejected")]


@pytest.mark.parametrize("is_linked", [False, True])
def test_revoked_token_can_be_restored_on_purpose(site, tmp_path, is_linked):
    path, (token,) = site.directories[0] / "site.toml", read_write_tokens(site)
    if is_linked:
        edit_settings(path.parent, replica_revision="current")
        path.symlink_to(path.rename(tmp_path / "linked"))
    for old_token, new_token in ((token, NEW_TOKEN), (NEW_TOKEN, token)):
        path.write_text(path.read_text().replace(old_token, new_token))
        restart_site(site)
        assert read_write_tokens(site) == (new_token,)
    assert path.is_symlink() == is_linked and not site.list_rejected_files()


@pytest.mark.parametrize("replica_index", [0, 1])
def test_staged_annotations_keep_a_newer_closure(site, replica_index):
    edited, other = (directory / "annotations.toml" for directory in site.directories)
    other.write_text(ANNOTATION.format("x"))
    site.update_files()
    edited.with_name("annotations.new.toml").write_text(edited.read_text())
    other.write_text(other.read_text() + ANNOTATION.format("y"))
    site.update_files()
    staged_path = site.directories[replica_index] / "annotations.new.toml"
    staged_path.write_text(staged_path.read_text() + ANNOTATION.format("z"))
    restart_site(site)
    staged_path.rename(staged_path.with_name("annotations.toml"))
    site.update_files()
    for directory in site.directories:
        assert [item.id for item in read_annotations(directory)] == ["x", "y", "z"]
        assert (directory / "annotations.toml").read_text().count("replica_revision") == 1


def test_staged_copy_with_the_revision_current_is_restored(site):
    path = site.directories[0] / "annotations.toml"
    path.write_text(ANNOTATION.format("x"))
    site.update_files()
    (staged_path := path.with_name("annotations.old.toml")).write_text(path.read_text())
    path.write_text(path.read_text() + ANNOTATION.format("y"))
    site.update_files()
    staged_path.write_text('# replica_revision = "current"\n' + staged_path.read_text())
    restart_site(site)
    staged_path.rename(path)
    site.update_files()
    assert len(read_annotations(site.directories[1])) == 1
    assert not site.list_rejected_files()


def prevent_replacement(monkeypatch, path):
    swap_content = configuration_files.swap_content

    def swap_unless_mounted(target, *contents):
        if target == path:
            raise OSError(errno.EBUSY, "Device or resource busy")
        return swap_content(target, *contents)

    monkeypatch.setattr(configuration_files, "swap_content", swap_unless_mounted)


def test_token_that_was_added_to_a_mounted_old_copy_can_be_revoked(site, monkeypatch):
    path, (token,) = site.directories[0] / "site.toml", read_write_tokens(site)
    prevent_replacement(monkeypatch, path)
    change_tokens(site, path.parent, NEW_TOKEN)
    for added_tokens in (["third-token-" * 2], []):
        edit_settings(path.parent, write_tokens=(*added_tokens, token))
        with pytest.raises(OSError, match="busy"):
            restart_site(site)
        site.replicas[1].update_files(site.configuration)
        assert set(read_settings(site.directories[1]).write_tokens) == {NEW_TOKEN, *added_tokens}


@pytest.mark.parametrize("is_restored", [False, True])
def test_mounted_file_can_be_corrected_after_an_old_copy(site, monkeypatch, is_restored):
    path, (token,) = site.directories[0] / "site.toml", read_write_tokens(site)
    text = path.read_text()
    prevent_replacement(monkeypatch, path)
    path.write_text(text.replace(token, NEW_TOKEN))
    site.update_files()
    path.write_text(text)
    for _ in range(2):
        with pytest.raises(OSError, match="busy"):
            restart_site(site)
    expected = token if is_restored else "third-token-" * 2
    path.write_text(text.replace(token, expected))
    if is_restored:
        edit_settings(path.parent, replica_revision="current")
    restart_site(site)
    assert read_write_tokens(site) == (expected,)


def test_annotations_can_be_staged_repeatedly(site):
    path = site.directories[0] / "annotations.toml"
    path.write_text(ANNOTATION.format("x"))
    for annotation_id in "yz":
        restart_site(site)
        staged_path = path.with_name("annotations.new.toml")
        staged_path.write_text(path.read_text() + ANNOTATION.format(annotation_id))
        site.update_files()
        staged_path.rename(path)
    site.update_files()
    assert len(read_annotations(site.directories[1])) == 3
    assert not site.list_rejected_files()


def test_old_annotations_of_another_user_keep_a_newer_closure(site, monkeypatch):
    monkeypatch.setattr(configuration_files.fcntl, "fcntl", Mock(side_effect=PermissionError))
    path = site.directories[0] / "annotations.toml"
    path.write_text(ANNOTATION.format("x"))
    site.update_files()
    assert "replica_revision" not in path.read_text()  # its writer may still have it open
    monkeypatch.setattr(configuration_files, "WRITER_TIMEOUT_S", 0)
    site.update_files()
    old_text = path.read_text()
    for text in (old_text + ANNOTATION.format("y"), old_text):
        path.write_text(text)
        restart_site(site)
    assert len(read_annotations(site.directories[1])) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RJ4: the copy has no revision")
def test_early_copy_of_another_users_annotations_keeps_a_newer_closure(site, monkeypatch):
    monkeypatch.setattr(configuration_files.fcntl, "fcntl", Mock(side_effect=PermissionError))
    path = site.directories[0] / "annotations.toml"
    path.write_text(ANNOTATION.format("x"))
    site.update_files()
    old_text = path.read_text()
    for text in (old_text + ANNOTATION.format("y"), old_text):
        path.write_text(text)
        restart_site(site)
    assert len(read_annotations(site.directories[1])) == 2


def test_token_that_a_mounted_old_copy_revoked_can_be_added_elsewhere(site, monkeypatch):
    (mounted, other), (token,) = site.directories, read_write_tokens(site)
    added_token = "third-token-" * 2
    prevent_replacement(monkeypatch, mounted / "site.toml")
    change_tokens(site, mounted, NEW_TOKEN)
    for directory, tokens in (
        (mounted, (added_token, token)),
        (mounted, (token,)),
        (other, (added_token, NEW_TOKEN)),
    ):
        edit_settings(directory, write_tokens=tokens)
        for replica in site.replicas * 2:
            with suppress(OSError):
                replica.update_files(site.configuration)
    assert added_token in read_settings(other).write_tokens


def test_token_from_before_a_mounted_old_copy_can_be_revoked(site, monkeypatch):
    (mounted, other), (token,) = site.directories, read_write_tokens(site)
    prevent_replacement(monkeypatch, mounted / "site.toml")
    change_tokens(site, mounted, NEW_TOKEN)
    for tokens in ((token, NEW_TOKEN), (token,)):
        edit_settings(mounted, write_tokens=tokens)
        for replica in site.replicas:
            with suppress(OSError):
                replica.update_files(site.configuration)
    assert NEW_TOKEN not in read_settings(other).write_tokens
