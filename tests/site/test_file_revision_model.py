"""Random edits, old copies, restarts and an upgrade, compared with a model of the site's items.

In the model, an edit applies and an old copy changes nothing.
"""

import itertools
import os
import random
import time
from contextlib import closing

import pytest
from msgspec import json

from splitcast.region.annotations import read_annotations
from splitcast.region.site_configuration import read_settings
from splitcast.site.replica import configuration_files, documents
from splitcast.site.replica.configuration_files import Origin
from splitcast.site.replica.migration import migrate_files
from splitcast.storage.replica_log import ReplicaLogStore
from tests.support.shared_files import ANNOTATION, Site, create_directories, edit_settings

STEP_COUNT = 60


class Scenario(Site):
    """Until `is_upgraded`, the files and their origins are written as release 0.5.0 does."""

    def __init__(self, directories, seed):
        self.is_upgraded = False
        super().__init__(directories)
        self.random, self.numbers = random.Random(seed), itertools.count(100)
        self.copies = []  # each is (directory, content by name, is_upgraded)
        self.expected = self.read_items(directories[0])

    def update_files(self):
        if self.is_upgraded:
            return super().update_files()
        files = documents.group_by_file(self.configuration.get_values())
        names = documents.group_by_file(self.configuration.items)
        origins = {name: Origin(files.get(name, {}), self.configuration.history) for name in names}
        for directory in self.directories:
            settings = read_settings(directory)
            for name in names:
                configuration_files.write_values(directory, name, files.get(name, {}), settings)
            configuration_files.write_origins(directory, origins)

    def read_items(self, directory):
        settings, notes_path = read_settings(directory), directory / "notes.toml"
        return {
            "tokens": set(settings.read_tokens),
            "retention_days": settings.retention_days,
            "annotations": {item.id for item in read_annotations(directory)},
            "note": notes_path.read_text().splitlines()[-1] if notes_path.exists() else None,
        }

    def add_token(self, directory):
        """Like the other changes, a hand edit in `directory`, or a command if that is None."""
        self.expected["tokens"].add(token := f"token-{next(self.numbers):016}")
        if directory:
            edit_settings(directory, read_tokens=(token, *read_settings(directory).read_tokens))
        else:
            self.commit_tokens()

    def revoke_token(self, directory):
        tokens = read_settings(directory or self.directories[0]).read_tokens
        if not tokens:
            return
        self.expected["tokens"].discard(token := self.random.choice(tokens))
        if directory:
            edit_settings(directory, read_tokens=tuple(each for each in tokens if each != token))
        else:
            self.commit_tokens()

    def commit_tokens(self):
        prefix, values = "grant/read_tokens/", self.configuration.get_values()
        tokens = sorted(self.expected["tokens"])
        edits = {key: None for key in values if key.startswith(prefix)}
        edits |= {prefix + token: json.encode(rank) for rank, token in enumerate(tokens)}
        self.commit_plan(
            lambda _: {key: edits[key] for key in edits if edits[key] != values.get(key)}
        )

    def change_setting(self, directory):
        days = self.expected["retention_days"] = self.random.choice([50, 51, 52])
        if directory:
            edit_settings(directory, retention_days=days)
        else:
            self.commit_plan(lambda _: {"setting/retention_days": json.encode(days)})

    def add_annotation(self, directory):
        self.expected["annotations"].add(annotation_id := str(next(self.numbers)))
        text = ANNOTATION.format(annotation_id)
        if directory:
            with (directory / "annotations.toml").open("a") as file:
                file.write(text)
        else:
            self.commit_plan(lambda _: documents.decode_file("annotations.toml", text.encode()))

    def change_note(self, directory):
        """Its few values recur, so that a hand edit can restore an earlier content."""
        previous, note = self.expected["note"], self.random.choice([None, "a = 1", "a = 2"])
        self.expected["note"] = note
        if not directory:
            self.commit_plan(lambda _: {"file/notes.toml": note and note.encode()})
            return
        path = directory / "notes.toml"
        if note:
            path.write_text(path.read_text().replace(previous, note) if previous else note)
        else:
            path.unlink(missing_ok=True)

    def change_item(self, directory):
        changes = self.add_token, self.revoke_token, self.change_setting, self.add_annotation
        self.random.choice([*changes, self.change_note])(directory)

    def take_copy(self, directory):
        names = [*documents.list_shared_files(directory), ".shared-files.json"]
        contents = {name: (directory / name).read_bytes() for name in names}
        self.copies.append((directory, contents, self.is_upgraded))

    def restore_copy(self):
        directory, contents, has_revisions = self.random.choice(self.copies)
        names = {name for name in contents if self.random.random() < 0.6}
        if not has_revisions:  # without site.toml, such a file equals a newly written one
            names.add("site.toml")
        if self.random.random() < 0.2:  # as by `rsync --delete`
            names.update(contents.keys() - {".shared-files.json"})
            for name in documents.list_shared_files(directory):
                (directory / name).unlink()
        for name in sorted(names):
            (directory / name).write_bytes(contents[name])
            modified_at = time.time() + self.random.choice([-1e6, 0, 1e6])
            os.utime(directory / name, (modified_at, modified_at))
        if has_revisions and self.random.random() < 0.4:
            self.random.choice([self.revoke_token, self.add_token])(directory)
        if self.random.random() < 0.1:  # as by `cp COPY/*` into an empty directory
            (directory / ".shared-files.json").unlink()
            with closing(ReplicaLogStore(directory / "state")) as store:
                migrate_files(directory, store, store.load_log())
            self.restart_replicas()
        elif ".shared-files.json" in names:
            self.restart_replicas()


@pytest.mark.parametrize("seed", range(int(os.environ.get("REVISION_SEED_COUNT", 12))))
def test_edits_apply_and_old_copies_change_nothing(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    directories = create_directories(tmp_path, monkeypatch)
    scenario = Scenario(directories, seed)
    upgrade_index = scenario.random.choice([0, 15])
    has_hand_edit = False  # since the last start; a running replica lets an old copy undo it
    for index in range(STEP_COUNT):
        directory, draw = scenario.random.choice(directories), scenario.random.random()
        is_restarted = scenario.random.random() < 0.3
        if index == upgrade_index:
            scenario.change_item(directory)
            scenario.is_upgraded = is_restarted = is_hand_edit = True
        elif draw < 0.2:
            scenario.take_copy(directory)
            is_hand_edit = False
        elif draw < 0.5 and scenario.copies and scenario.is_upgraded:
            scenario.restore_copy()
            is_restarted, is_hand_edit = is_restarted or has_hand_edit, True
        else:
            is_hand_edit = scenario.is_upgraded and draw < 0.75
            scenario.change_item(directory if is_hand_edit else None)
        if is_restarted:
            scenario.restart_replicas()
        has_hand_edit = is_hand_edit or (has_hand_edit and not is_restarted)
        scenario.update_files()
        for each in directories:
            assert scenario.read_items(each) == scenario.expected, f"step {index}"
