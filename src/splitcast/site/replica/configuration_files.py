"""Writes the committed configuration to a replica's files, and finds the hand edits in them.

The files are a copy. For each, the replica records the state from which it was last written, and
writes that state's revision into the file. A hand edit is the difference from the state that the
file names, and is proposed key by key as a compare-and-set. A file with a change that is not
applied is kept as NAME.rejected, which is a problem until it is deleted.
"""

import fcntl
import logging
import os
import signal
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
from splitcast.site.replica.revisions import (
    CURRENT_REVISION,
    REVISION_KEY,
    build_revision,
    find_revision,
    has_revoked_grant,
    parse_revision,
    rebase_copy,
    replace_revision,
)

ORIGINS_VERSION = 3
REJECTED_SUFFIX = ".rejected"
STAGED_FILE = ".shared-file.staged"
EDIT_DELAY_S = 0.2  # for which an edited file must not change, since editors write in several steps
WRITER_TIMEOUT_S = 60.0  # after which a file counts as complete, although it is still open
DELETION_DELAY_S = 1.0  # in which no other file may vanish, as under `rm -r`

Plan = Callable[[Configuration], Edits]

logger = logging.getLogger(__name__)


class Origin(Struct, frozen=True):
    """The state from which a file was last written."""

    values: Values = {}
    history: dict[int, int] | None = None  # of that configuration; None before the first
    successor: "Origin | None" = None  # recorded before the file is written, which may then fail
    revision: str | None = None  # as the file states it
    proposed_grants: frozenset[str] = frozenset()  # keys that a hand edit may have added since

    def select_base(self, values: Values, revision: str | None) -> "Origin":
        """Return the origin of a file with this content, so that no own write counts as an edit."""
        if self.successor is None:
            return self
        if self.revision != self.successor.revision:
            is_written = revision == self.successor.revision
            return self.successor if is_written else replace(self, successor=None)
        edits = compute_edits(self.values, self.successor.values)
        written = {key: value for key, value in edits.items() if values.get(key) == value}
        base = {key: value for key, value in (self.values | written).items() if value is not None}
        return self.successor if written == edits else replace(self, values=base, successor=None)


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
            revision = find_revision(name, (directory / name).read_bytes())
            origins[name] = Origin(documents.read_values(directory, name), revision=revision)
    return origins


def write_values(directory: Path, name: str, values: Values, settings: SiteSettings) -> None:
    content = documents.encode_file(name, values, settings) if values else None
    swap_content(directory / name, _read_content(directory / name), content)


def swap_content(path: Path, expected: bytes | None, content: bytes | None) -> bool:
    """Return False, and change nothing, unless `path` has `expected`. None is an absent file."""
    staged_path = path.with_name(STAGED_FILE)
    if content is not None:
        mode = PUBLIC_MODE if path.name in (MANIFEST_FILE, CARD_FILE) else PRIVATE_MODE
        replace_file(staged_path, content, mode)
    try:
        if _read_content(path) != expected:  # after the sync, during which an editor may have saved
            return False
        if content is None:
            path.unlink(missing_ok=True)
        else:
            staged_path.replace(path)
    finally:
        staged_path.unlink(missing_ok=True)
    sync_directory(path.parent)
    return True


def keep_rejected_file(directory: Path, name: str, content: bytes, causes: list[str]) -> None:
    """An earlier file with other content stays too."""
    path, number = directory / f"{name}{REJECTED_SUFFIX}", 1
    while path.exists():
        if path.read_bytes() == content:
            return
        number += 1
        path = directory / f"{name}.{number}{REJECTED_SUFFIX}"
    replace_file(path, content, PRIVATE_MODE)
    logger.error("a change is not applied", extra={"path": str(path), "cause": ", ".join(causes)})


def _read_content(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


def _has_writer(path: Path) -> bool | None:
    """The kernel refuses a read lease on a file that is open for writing.

    Return None for another user's file, of which it does not tell.
    """
    try:
        with path.open("rb") as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # unlike SIGIO, ignored by default
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except PermissionError:
        return None
    except OSError as error:  # any other means that the file system has no leases
        return isinstance(error, BlockingIOError)
    return False


def _may_have_writer(path: Path) -> bool:
    if (has_writer := _has_writer(path)) is not None:
        return has_writer
    # With an outdated revision, site.toml could revive a token.
    return path.name != SETTINGS_FILE and _has_recent_write(path)


def _is_being_written(path: Path) -> bool:
    return bool(_has_writer(path)) and _has_recent_write(path)


def _has_recent_write(path: Path) -> bool:
    return abs(time.time() - path.stat().st_ctime) < WRITER_TIMEOUT_S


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
        self.open_names: set[str] = set()  # of files that the last update left to their writers
        self._directory = directory
        self._settings = settings
        self._site_id = settings.site_id
        self._commit_plan = commit_plan
        self._origins = read_origins(directory) or read_unedited_origins(directory)
        # The content, committed items and revision with which each file was last in order.
        self._checked: dict[str, tuple[bytes | None, dict[str, Item], str | None]] = {}
        # By file, the revisions after which only its own hand edits have changed it. An editor
        # that saves again still has one of them.
        self._editor_revisions: dict[str, set[str]] = {}
        self._store_paths = self._list_store_paths()  # as of the last update
        self._lost_names: set[str] = set()  # of absent files that are written again

    def read_initial_values(self) -> Values:
        origins = self._origins | read_unedited_origins(self._directory)
        names = [name for name in origins if (self._directory / name).exists()]
        return {key: value for name in names for key, value in origins[name].values.items()}

    def lacks_change(self, name: str, configuration: Configuration) -> bool:
        """Return whether the file was written from other values. Any thread may call it."""
        values = documents.group_by_file(configuration.get_values()).get(name, {})
        return values != self._origins.get(name, Origin()).values

    def update_files(self, configuration: Configuration) -> None:
        self.open_names.clear()
        self._update_files(configuration)
        self._store_paths = self._list_store_paths()
        self._lost_names.clear()

    def write_file(self, name: str, content: bytes) -> None:
        """Write committed `content`. Its position is unknown, so it gets the lowest revision."""
        values = documents.decode_file(name, content)
        items = {key: Item(value, (0, 0)) for key, value in values.items()}
        revision = build_revision(self._site_id, name, {name: items})
        content = replace_revision(name, content, revision)
        self._swap_file(name, self._read_content(name), content, Origin(values, revision=revision))

    def _update_files(self, configuration: Configuration, skipped_name: str = "") -> Configuration:
        committed = documents.group_by_file(configuration.items)
        names = {
            *committed,
            *self._origins,
            *self.errors,
            *documents.list_shared_files(self._directory),
        }
        failure: OSError | None = None  # of a file that lacks a committed change
        # A new neighbor's approval precedes the manifest that lists it.
        for name in sorted(names - {skipped_name}, key=lambda name: (name != SETTINGS_FILE, name)):
            try:
                content = self._read_content(name)
            except OSError as error:
                self.errors[name] = f"cannot read {self._directory / name}: {error.strerror}"
                self._checked.pop(name, None)
                failure = error if self.lacks_change(name, configuration) else failure
                continue
            revision = build_revision(self._site_id, name, committed)
            if self._checked.get(name) != (content, committed.get(name, {}), revision):
                configuration = self._update_file(name, configuration)
                committed = documents.group_by_file(configuration.items)
        if failure and not skipped_name:
            raise failure
        return configuration

    def _update_file(self, name: str, configuration: Configuration) -> Configuration:
        """Return the configuration with the file's edits."""
        directory, origin = self._directory, self._origins.get(name, Origin())
        content, edited = self._read_content(name), None
        revision = find_revision(name, content)
        if content is None and origin.values and name not in self._lost_names:
            self._lost_names |= self._find_lost_names()
        conflicts: list[str] = []
        self.errors.pop(name, None)
        try:
            edited = documents.read_values(directory, name)
            origin = origin.select_base(edited, revision)
        except InputError as error:
            self.errors[name] = str(error)
        is_restored = content is None and name in (*documents.REQUIRED_FILES, *self._lost_names)
        is_changed = (edited, revision) != (origin.values, origin.revision)
        if edited is not None and (is_changed or origin.proposed_grants) and not is_restored:
            time.sleep(EDIT_DELAY_S)
            if self._read_content(name) != content:
                return self._update_file(name, configuration)
            is_extended = revision == origin.revision and origin.values.items() <= edited.items()
            if not is_extended and _is_being_written(directory / name):
                self.open_names.add(name)
                return configuration  # its missing rest would count as deleted
            origin = self._record_proposed_grants(name, origin, edited, revision)

            def plan_edits(current: Configuration) -> Edits:
                edits, causes = self._rebase_file(name, origin, revision, edited or {}, current)
                invalid = {
                    key: cause for key in edits if (cause := self._find_error(key, edits[key]))
                }
                conflicts[:] = *causes, *invalid.values()
                edits = {key: value for key, value in edits.items() if key not in invalid}
                return documents.renumber_tokens(current.get_values(), edits)

            configuration = self._commit_plan(plan_edits)
            revoked = origin.proposed_grants - edited.keys() - configuration.get_values().keys()
            if revoked and revision == origin.revision:  # another replica may add them again
                origin = replace(origin, proposed_grants=origin.proposed_grants - revoked)
                with suppress(OSError):
                    self._record_origin(name, origin)
        if (
            name == SETTINGS_FILE
            and edited is not None
            and self._has_copied_settings(configuration)
        ):
            configuration = self._update_files(configuration, name)  # while site.toml shows that
        values = documents.group_by_file(configuration.get_values()).get(name, {})
        committed = documents.group_by_file(configuration.items)
        items, new_revision = (
            committed.get(name, {}),
            build_revision(self._site_id, name, committed),
        )
        if edited is None and values == origin.values:  # the operator may still be correcting it
            self._checked[name] = content, items, new_revision
            return configuration
        if self._read_content(name) != content:
            return self._update_file(name, configuration)
        if edited is None or conflicts:
            keep_rejected_file(directory, name, content or b"", conflicts or [self.errors[name]])
            self.errors.pop(name, None)
        if name == SETTINGS_FILE and edited:
            self._settings = read_settings(directory)
        new_origin = Origin(values, configuration.history, None, new_revision)
        if edited == values:
            if (edited_revision := revision or origin.revision) and origin.history is not None:
                self._editor_revisions.setdefault(name, set()).add(edited_revision)
            self._record_origin(name, replace(new_origin, revision=revision))
            if content is not None and revision != new_revision:
                if _may_have_writer(directory / name):  # which would continue in an unlinked file
                    self._checked.pop(name, None)
                    return configuration
                content = self._write_revision(name, content, new_origin)
        else:
            self._editor_revisions.pop(name, None)
            # A mounted file outlasts its rejection, and its correction is no edit of the old copy.
            if edited is not None and not has_revoked_grant(
                compute_edits(origin.values, edited), configuration
            ):
                self._origins[name] = Origin(edited, origin.history, None, revision)
            previous, content = content, None
            if values:
                encoded = documents.encode_file(name, values, self._settings)
                content = replace_revision(name, encoded, new_revision)
            if not self._swap_file(name, previous, content, new_origin):
                return self._update_file(name, configuration)
        self._checked[name] = content, items, new_revision
        return configuration

    def _write_revision(self, name: str, content: bytes, origin: Origin) -> bytes:
        """Return the new content. A link, or a file that cannot be replaced, keeps `content`."""
        new_content = replace_revision(name, content, origin.revision)
        with suppress(OSError):
            is_link = (self._directory / name).is_symlink()
            if not is_link and self._swap_file(name, content, new_content, origin):
                return new_content
        return content

    def _record_proposed_grants(
        self, name: str, origin: Origin, edited: Values, revision: str | None
    ) -> Origin:
        """Their later deletion is a revocation, even if this process never learns of the commit."""
        keys = {key for key in edited if key.startswith(GRANT_PREFIX)}
        if keys - origin.values.keys() and revision in (origin.revision, CURRENT_REVISION):
            origin = replace(origin, proposed_grants=origin.proposed_grants | keys)
            with suppress(OSError):  # on a full disk, the edit's revocations must still apply
                self._record_origin(name, origin)
        return origin

    def _rebase_file(
        self, name: str, origin: Origin, text: str | None, edited: Values, current: Configuration
    ) -> tuple[Edits, list[str]]:
        """Return the edits of a file whose revision is `text`, and the causes of its conflicts."""
        edits, keys = rebase_edits(origin.values, origin.history, edited, current)
        values = documents.group_by_file(current.get_values()).get(name, {})
        revocations: Edits = dict.fromkeys(origin.proposed_grants & (values.keys() - edited.keys()))
        edits |= revocations
        if (revision := parse_revision(self._site_id, name, text)) is None:
            is_unverified = text != CURRENT_REVISION and edited != values
            if is_unverified and (
                has_revoked_grant(edits, current) or self._has_copied_settings(current, name)
            ):
                return {}, [f"{SETTINGS_FILE} lacks the current {REVISION_KEY}, as in an old copy"]
        else:
            differences = compute_edits(values, edited)
            if text == origin.revision:  # which is outdated in a link or a mounted file
                is_copy = has_revoked_grant(edits, current, revision.position)
            else:
                is_second_save = text in self._editor_revisions.get(name, ())
                is_copy = has_revoked_grant(differences, current) or not is_second_save
            if is_copy:
                edits, keys = rebase_copy(revision, differences, current)
                edits |= revocations if text == origin.revision else {}
        return edits, list(map(documents.describe_key, keys))

    def _has_copied_settings(self, current: Configuration, name: str = "") -> bool:
        """Return whether site.toml has neither the recorded revision nor that of `current`.

        The files without a revision, and the absence of files, then count as parts of that copy.
        """
        try:
            content = (self._directory / SETTINGS_FILE).read_bytes()
        except OSError:
            return False
        if name and parse_revision(self._site_id, name, find_revision(name, content)):
            return False  # the file `name` has been renamed to site.toml
        revision = find_revision(SETTINGS_FILE, content)
        origin = self._origins.get(SETTINGS_FILE, Origin())
        recorded = CURRENT_REVISION, origin.revision, (origin.successor or origin).revision
        return revision not in recorded and revision != build_revision(
            self._site_id, SETTINGS_FILE, documents.group_by_file(current.items)
        )

    def _swap_file(
        self, name: str, expected: bytes | None, content: bytes | None, origin: Origin
    ) -> bool:
        """Return False if the file no longer has the content `expected`."""
        previous = replace(self._origins.get(name, Origin()), successor=None)
        self._record_origin(name, replace(previous, successor=origin))
        is_written = swap_content(self._directory / name, expected, content)
        self._record_origin(name, origin if is_written else previous)
        return is_written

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
        if origin != self._origins.get(name, Origin()):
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
        return _read_content(self._directory / name)
