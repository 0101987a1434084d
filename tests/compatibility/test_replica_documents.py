"""The upgrade moves a replica's editable files into its cache, and keeps each unapplied edit."""

import random
import shutil
from pathlib import Path

import pytest

from splitcast.admin import diagnosis
from splitcast.region.documents import DOCUMENT_NAMES
from splitcast.replica import document_cache, migration
from splitcast.replica.document_cache import list_ignored_files, read_cached_values
from splitcast.replica.migration import upgrade_directory
from splitcast.replication.configuration import Configuration, Item
from splitcast.settings.site_configuration import load_site_configuration, read_settings
from splitcast.storage.replica_log.store import read_log
from splitcast.system import files
from tests.compatibility.support import extract_fixture
from tests.support.documents import ANNOTATION

EDITS = {
    "site.toml": lambda text: text.replace("read_tokens = [", f'read_tokens = ["{"n" * 16}",'),
    "annotations.toml": lambda text: text + ANNOTATION.format("by-hand"),
    "region.toml": lambda text: text + "invalid [",
    "card.toml": lambda text: text.replace("127.0.0.1", "127.0.0.2"),
}


def read_rejected_files(directory):
    return {path.stem: path.read_text() for path in directory.glob("*.rejected")}


@pytest.mark.parametrize("fixture", ["0.5.0-region", "0.6.0-region"])
@pytest.mark.parametrize("seed", range(8))
def test_cache_has_the_log_and_each_edit_is_kept(tmp_path, monkeypatch, fixture, seed):
    extract_fixture(fixture, tmp_path)
    generator, directory = random.Random(seed), tmp_path / f"r{seed % 3 + 1}"
    settings, edited = read_settings(directory), {}
    committed = read_log(directory / "state").configuration.get_values()
    for name in generator.sample(sorted(EDITS), seed % 5):
        edited[name] = EDITS[name]((directory / name).read_text())
        (directory / name).write_text(edited[name])
    if seed == 5:
        (directory / "annotations.toml").unlink()
        edited["annotations.toml"] = ""
    if seed == 6:
        shutil.rmtree(directory / "state")

    for allowed_count in range(100):  # a crash precedes each write and each deletion in turn
        remaining = iter(range(allowed_count))

        def add_crash(function, remaining=remaining):
            def call_or_crash(*arguments, **options):
                if next(remaining, None) is None:
                    raise KeyboardInterrupt
                return function(*arguments, **options)

            return call_or_crash

        copy = shutil.copytree(directory, tmp_path / "copy")
        with monkeypatch.context() as patch:
            for module in (files, document_cache, migration):
                patch.setattr(module, "replace_file", add_crash(files.replace_file))
            patch.setattr(Path, "unlink", add_crash(Path.unlink))
            try:
                upgrade_directory(copy)
                is_complete = True
            except KeyboardInterrupt:
                is_complete = False
        upgrade_directory(copy)
        assert read_cached_values(copy).items() >= committed.items()
        assert read_settings(copy) == settings
        assert read_rejected_files(copy) == edited
        assert list_ignored_files(copy) == []
        assert {path.name for path in copy.iterdir()} & set(DOCUMENT_NAMES) == {"card.toml"}
        shutil.rmtree(copy)
        if is_complete or seed > 1:
            break
    assert is_complete or seed > 1


def test_lost_cache_is_written_from_the_log(tmp_path):
    extract_fixture("0.6.0-region", tmp_path)
    upgrade_directory(directory := tmp_path / "r1")
    values = read_cached_values(directory)
    shutil.rmtree(directory / ".shared")
    upgrade_directory(directory)
    assert read_settings(directory).read_tokens
    assert read_cached_values(directory).keys() >= {key for key in values if "setting/" not in key}


def test_doctor_reports_an_edit_that_was_kept(tmp_path):
    extract_fixture("0.6.0-region", tmp_path)
    path = tmp_path / "r1/site.toml"
    path.write_text(EDITS["site.toml"](path.read_text()))
    upgrade_directory(path.parent)
    findings = diagnosis._check_edited_files(load_site_configuration(path.parent))
    assert [finding.cause for finding in findings] == ["replica_change_rejected"]


def test_file_that_only_one_replica_of_0_4_0_has_is_proposed_unless_it_conflicts(tmp_path):
    extract_fixture("0.4.0-replicated", tmp_path)
    (tmp_path / "r2/sources.toml").write_bytes(content := b"[sources.loops]\n")
    upgrade_directory(directory := tmp_path / "r2")
    revocation, addition = migration.read_queued_edits(directory)
    assert addition.plan_edits(Configuration()) == {"file/sources.toml": content}
    for value in (None, b"[sources]\n"):
        assert not addition.plan_edits(
            Configuration(items={"file/sources.toml": Item(value, (1, 1))})
        )
    migration.finish_queued_edits(directory, revocation.after)
    assert read_rejected_files(directory) == {"sources.toml": content.decode()}
