"""Writes the committed configuration to a replica's files, and finds the hand edits in them.

The files are a copy. For each, the replica records the state from which it was last written. A hand
edit is the difference from that state, and is proposed key by key as a compare-and-set. A file with
a change that is not applied is kept as NAME.rejected, which is a problem until it is deleted.
"""

import logging
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import MsgspecError, Struct, json
from msgspec.structs import replace

from splitcast.engine.model_settings import parse_model_settings
from splitcast.errors import InputError
from splitcast.region.certificates import read_certificate
from splitcast.region.files import PRIVATE_MODE, PUBLIC_MODE, replace_file, sync_directory
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.region.parameters import validate_parameter_change
from splitcast.region.replica_settings import ORIGINS_FILE, REPLICATION_IDENTITY_FILE
from splitcast.region.site_configuration import (
    IDENTITY_FILE,
    REPLICA_FILE,
    SETTINGS_FILE,
    STATE_DIRECTORY,
    SiteSettings,
    compute_fingerprint,
    read_recorded_parameters,
    read_settings,
    select_peers,
)
from splitcast.replication.configuration import (
    GRANT_PREFIX,
    Configuration,
    Edits,
    Item,
    Values,
    compute_edits,
    rebase_edits,
)
from splitcast.site.replica import documents

ORIGINS_VERSION = 3
REJECTED_SUFFIX = ".rejected"
EDIT_DELAY_S = 0.2  # for which an edited file must not change, since editors write in several steps
DELETION_DELAY_S = 1.0  # in which no other file may vanish, as under `rm -r`

Plan = Callable[[Configuration], Edits]

logger = logging.getLogger(__name__)


class Origin(Struct, frozen=True):
    """The state from which a file was last written."""

    values: Values = {}
    history: dict[int, int] | None = None  # of that configuration; None before the first
    successor: "Origin | None" = None  # recorded before the file is written, which may then fail
    modified_at: int = 0  # of the file, in Unix seconds

    def select_base(self, values: Values) -> "Origin":
        """Return the origin of a file that has `values`, so that no own write counts as an edit."""
        if self.successor is None:
            return self
        edits = compute_edits(self.values, self.successor.values)
        written = {key: value for key, value in edits.items() if values.get(key) == value}
        base = {key: value for key, value in (self.values | written).items() if value is not None}
        return self.successor if written == edits else Origin(base, self.history)


class _Origins(Struct, frozen=True):
    format_version: int
    files: dict[str, Origin]


def read_origins(directory: Path) -> dict[str, Origin] | None:
    """Return None unless the record is intact and of this version."""
    try:
        return json.decode((directory / ORIGINS_FILE).read_bytes(), type=_Origins).files
    except (FileNotFoundError, MsgspecError):
        return None


def write_origins(directory: Path, origins: dict[str, Origin]) -> None:
    content = json.encode(_Origins(ORIGINS_VERSION, origins))
    replace_file(directory / ORIGINS_FILE, content, PRIVATE_MODE)


def read_unedited_origins(directory: Path) -> dict[str, Origin]:
    origins = {}
    for name in documents.list_shared_files(directory):
        with suppress(InputError, OSError):
            origins[name] = Origin(documents.read_values(directory, name))
    return origins


def write_values(directory: Path, name: str, values: Values, settings: SiteSettings) -> None:
    if values:
        mode = PUBLIC_MODE if name in (MANIFEST_FILE, CARD_FILE) else PRIVATE_MODE
        replace_file(directory / name, documents.encode_file(name, values, settings), mode)
    else:
        (directory / name).unlink(missing_ok=True)
        sync_directory(directory)


def keep_rejected_file(directory: Path, name: str, content: bytes, causes: list[str]) -> None:
    """An earlier file with other content stays too."""
    path, number = directory / f"{name}{REJECTED_SUFFIX}", 1
    while path.exists() and path.read_bytes() != content:
        number += 1
        path = directory / f"{name}.{number}{REJECTED_SUFFIX}"
    replace_file(path, content, PRIVATE_MODE)
    logger.error("a change is not applied", extra={"path": str(path), "cause": ", ".join(causes)})


def _list_paths(directory: Path) -> set[Path]:
    return {Path(parent, name) for parent, _, names in os.walk(directory) for name in names}


class ConfigurationFiles:
    """Only one thread may call the methods."""

    def __init__(
        self,
        directory: Path,
        settings: SiteSettings,
        commit_plan: Callable[[Plan], Configuration],
    ) -> None:
        """`commit_plan` returns the configuration once the plan's edits are committed."""
        self.errors: dict[str, str] = {}  # of invalid files, by name
        self._directory = directory
        self._settings = settings
        self._site_id = settings.site_id
        self._commit_plan = commit_plan
        self._origins = read_origins(directory) or read_unedited_origins(directory)
        # The content and the committed items with which each file was last found to be in order.
        self._checked: dict[str, tuple[bytes | None, dict[str, Item]]] = {}
        self._store_paths = self._list_store_paths()  # as of the last update
        self._lost_names: set[str] = set()  # of absent files that are written again

    def read_initial_values(self) -> Values:
        origins = self._origins | read_unedited_origins(self._directory)
        names = [name for name in origins if (self._directory / name).exists()]
        return {key: value for name in names for key, value in origins[name].values.items()}

    def reject_outdated_files(self, logged: Configuration | None) -> None:
        """At a start, undo the return of old files that came without the hidden record of origins.

        Such a file is older than its origin, or has an earlier value of `logged`: the
        configuration of a log that may be an old copy too. A revocation is no such evidence.
        """
        logged_values = logged.get_values() if logged else {}
        outdated_names, absent_names = set(), set()
        for name, origin in self._origins.items():
            with suppress(InputError, OSError):  # such a file is never shared
                values = documents.read_values(self._directory, name)
                base = origin.select_base(values).values
                edits = {
                    key: value
                    for key, value in compute_edits(base, values).items()
                    if not (key.startswith(GRANT_PREFIX) and key in base)
                }
                history, path = (origin.history or {}).items(), self._directory / name
                is_log_older = logged and not all(map(logged.includes_change, history))
                is_reverted = any(logged_values.get(key) == edits[key] for key in edits)
                if is_log_older and logged_values and is_reverted:
                    outdated_names.add(name)
                elif edits and not path.exists():
                    absent_names.add(name)
                elif edits and path.stat().st_mtime < origin.modified_at <= time.time():
                    outdated_names.add(name)
        for name in (outdated_names | absent_names) if outdated_names else ():
            if content := self._read_content(name):
                keep_rejected_file(self._directory, name, content, ["it is an old copy"])
            self.write_file(name, replace(self._origins[name], successor=None))

    def update_files(self, configuration: Configuration) -> None:
        committed = documents.group_by_file(configuration.items)
        names = {
            *committed,
            *self._origins,
            *self.errors,
            *documents.list_shared_files(self._directory),
        }
        failure: OSError | None = None  # of a file that lacks a committed change
        # A new neighbor's approval precedes the manifest that lists it.
        for name in sorted(names, key=lambda name: (name != SETTINGS_FILE, name)):
            try:
                content = self._read_content(name)
            except OSError as error:
                self.errors[name] = f"cannot read {self._directory / name}: {error.strerror}"
                self._checked.pop(name, None)
                values = documents.group_by_file(configuration.get_values()).get(name, {})
                failure = failure if values == self._origins.get(name, Origin()).values else error
                continue
            if self._checked.get(name) != (content, committed.get(name, {})):
                configuration = self._update_file(name, configuration)
                committed = documents.group_by_file(configuration.items)
        self._store_paths = self._list_store_paths()
        self._lost_names.clear()
        if failure:
            raise failure

    def write_file(self, name: str, origin: Origin) -> None:
        self._record_origin(name, replace(self._origins.get(name, Origin()), successor=origin))
        write_values(self._directory, name, origin.values, self._settings)
        self._record_origin(name, origin)

    def _update_file(self, name: str, configuration: Configuration) -> Configuration:
        """Return the configuration with the file's edits."""
        directory, origin = self._directory, self._origins.get(name, Origin())
        content, edited = self._read_content(name), None
        if content is None and origin.values and name not in self._lost_names:
            self._lost_names |= self._find_lost_names()
        conflicts: list[str] = []
        self.errors.pop(name, None)
        try:
            edited = documents.read_values(directory, name)
            origin = origin.select_base(edited)
        except InputError as error:
            self.errors[name] = str(error)
        is_restored = content is None and name in (*documents.REQUIRED_FILES, *self._lost_names)
        if edited not in (None, origin.values) and not is_restored:
            time.sleep(EDIT_DELAY_S)
            if self._read_content(name) != content:
                return self._update_file(name, configuration)

            def plan_edits(current: Configuration) -> Edits:
                edits, keys = rebase_edits(origin.values, origin.history, edited or {}, current)
                invalid = {
                    key: cause for key in edits if (cause := self._find_error(key, edits[key]))
                }
                conflicts[:] = *map(documents.describe_key, keys), *invalid.values()
                return {key: value for key, value in edits.items() if key not in invalid}

            configuration = self._commit_plan(plan_edits)
        values = documents.group_by_file(configuration.get_values()).get(name, {})
        items = documents.group_by_file(configuration.items).get(name, {})
        if edited is None and values == origin.values:  # the operator may still be correcting it
            self._checked[name] = content, items
            return configuration
        if self._read_content(name) != content:
            return self._update_file(name, configuration)
        if edited is None or conflicts:
            keep_rejected_file(directory, name, content or b"", conflicts or [self.errors[name]])
            self.errors.pop(name, None)
        if name == SETTINGS_FILE and edited:
            self._settings = read_settings(directory)
        new_origin = Origin(values, configuration.history)
        if edited != values:
            self._origins[name] = origin if edited is None else Origin(edited, origin.history)
            self.write_file(name, new_origin)
            content = documents.encode_file(name, values, self._settings) if values else None
        self._record_origin(name, new_origin)
        self._checked[name] = content, items
        return configuration

    def _find_lost_names(self) -> set[str]:
        """Return the absent files, if a store or a required file has vanished with them.

        Their deletion is no hand edit. Raise OSError if the directory is no longer a replica's.
        """
        directory, paths = self._directory, _list_paths(self._directory)
        while True:
            time.sleep(DELETION_DELAY_S)
            previous_paths, paths = paths, _list_paths(directory)
            if previous_paths <= paths:
                break
        required = {*self._store_paths, *(directory / name for name in documents.REQUIRED_FILES)}
        for name in (REPLICA_FILE, REPLICATION_IDENTITY_FILE):
            (directory / name).stat()
        absent_names = {name for name in self._origins if directory / name not in paths}
        return set() if all(path.exists() for path in required) else absent_names

    def _list_store_paths(self) -> list[Path]:
        paths = (self._directory / STATE_DIRECTORY).glob("*/*.mdb")
        return [path for path in paths if not path.parent.suffix]  # the others are set aside

    def _record_origin(self, name: str, origin: Origin) -> None:
        previous = self._origins.get(name, Origin())
        try:
            modified_at = int((self._directory / name).stat().st_mtime)
        except FileNotFoundError:  # a deletion is later than any copy of the file
            modified_at = previous.modified_at + bool(previous.values)
        if (origin := replace(origin, modified_at=modified_at)) != previous:
            write_origins(self._directory, self._origins | {name: origin})
            self._origins[name] = origin

    def _find_error(self, key: str, value: bytes | None) -> str | None:
        """Return why no replica could start with this edit of a file that is valid by itself."""
        if key == f"{documents.SETTING_PREFIX}site_id":
            return f"site_id must stay {self._site_id!r}"
        try:
            if key == f"{documents.SETTING_PREFIX}model":
                parse_model_settings(json.decode(value or b"{}"), self._directory)
            elif key == documents.FILE_PREFIX + CARD_FILE:
                if read_card(self._directory / CARD_FILE).site_id != self._site_id:
                    return f"{CARD_FILE} is not the card of site {self._site_id!r}"
            elif key == documents.FILE_PREFIX + IDENTITY_FILE:
                certificates = read_card(self._directory / CARD_FILE).certificates
                own = compute_fingerprint(read_certificate(self._directory / IDENTITY_FILE))
                if own not in map(compute_fingerprint, certificates):
                    return f"{CARD_FILE} does not list the certificate of {IDENTITY_FILE}"
            elif key == documents.FILE_PREFIX + MANIFEST_FILE:
                manifest = read_manifest(self._directory / MANIFEST_FILE)
                if self._site_id not in manifest.sites:
                    return f"{MANIFEST_FILE} does not list site {self._site_id!r}"
                recorded = read_recorded_parameters(self._directory) or manifest.parameters
                validate_parameter_change(recorded, manifest.parameters)
                select_peers(manifest, self._settings)
        except InputError as error:
            return str(error)
        return None

    def _read_content(self, name: str) -> bytes | None:
        try:
            return (self._directory / name).read_bytes()
        except FileNotFoundError:
            return None
