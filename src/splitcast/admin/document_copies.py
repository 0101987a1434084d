"""`site settings` prints a document with its version, and `site apply` replaces that version.

The version changes with every change of the document, even one that restores earlier content. So a
copy applies only to the state from which it was printed.
"""

import codecs
import re
from collections import Counter
from pathlib import Path

import msgspec
import xxhash

from splitcast.admin.document_editing import create_private_directory, edit_versioned_site
from splitcast.engine.model_settings import parse_model_settings
from splitcast.errors import InputError
from splitcast.region.certificates import read_certificate
from splitcast.region.documents import DOCUMENT_NAMES, PUBLIC_NAMES, get_document_directory
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest_file import MANIFEST_FILE, validate_site
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.region.parameters import validate_parameter_change
from splitcast.replica import documents
from splitcast.replica.document_cache import CARD_HEADER
from splitcast.replication.configuration import Configuration, Values, compute_edits
from splitcast.settings.approval import read_joined_parameters
from splitcast.settings.site_configuration import (
    IDENTITY_FILE,
    LISTEN_FILE,
    LOCAL_SETTINGS,
    SETTINGS_FILE,
    SETTINGS_VERSION,
    load_site_configuration,
    read_recorded_parameters,
    read_settings,
)
from splitcast.system.files import PRIVATE_MODE, PUBLIC_MODE, decode_text, replace_file

EDITABLE_NAMES = tuple(name for name in DOCUMENT_NAMES if name.endswith(".toml"))
_HEADER = "# splitcast document {}, version {}. Keep this line for `splitcast site apply`.\n"
_HEADER_PATTERN = re.compile(r"^# splitcast document (\S+), version (\w+)\..*\n?", re.MULTILINE)
_EMPTY_CONTENTS = {
    "detectors.toml": b"[detectors]\n",
    "membership.toml": b"",
    "routes.toml": b"[routes]\n",
    "sources.toml": b"[sources]\n",
}


def export_document(directory: Path, name: str) -> bytes:
    def read_content(files: Path, committed: Configuration | None) -> bytes:
        content = _read_content(files / name) or _EMPTY_CONTENTS.get(name, b"")
        if name == SETTINGS_FILE and files != directory:  # without this replica's addresses
            content = documents.encode_file(name, documents.read_values(files, name))
        header = _HEADER.format(name, _compute_version(directory, name, committed))
        return header.encode() + content.removeprefix(codecs.BOM_UTF8)

    return edit_versioned_site(directory, read_content, checks_release=False)


def apply_document(
    directory: Path, path: Path, name: str | None, overwrite: bool
) -> tuple[str, list[str]]:
    """Replace a document by the file at `path`. Return its name, and a line for each change."""
    text = decode_text(path.read_bytes(), str(path)).replace("\r\n", "\n")
    header = _HEADER_PATTERN.search(text)
    name = name or (header[1] if header else f"{path.name.partition('.')[0]}.toml")
    if name not in EDITABLE_NAMES:
        raise InputError(
            f"{path} does not say which document it is; pass --name with one of "
            f"{', '.join(EDITABLE_NAMES)}"
        )
    content = _HEADER_PATTERN.sub("", text).encode().replace(CARD_HEADER, b"")

    def replace_document(files: Path, committed: Configuration | None) -> list[str]:
        complete = content
        if content == _EMPTY_CONTENTS.get(name) and not (files / name).exists():
            return []
        if name == SETTINGS_FILE and files != directory:
            complete = _add_local_settings(directory, path, content)
        with create_private_directory(directory) as candidate:
            for each in DOCUMENT_NAMES:
                if data := _read_content(files / each):
                    (candidate / each).write_bytes(data)
            (candidate / name).write_bytes(complete)
            try:
                edited = documents.read_values(candidate, name)
                _validate_document(directory, files, candidate, name)
            except InputError as error:
                cause = str(error).replace(str(candidate / name), str(path))
                cause = cause.replace(str(candidate), str(directory))
                raise InputError(f"nothing was changed: {cause}") from error
        if not (changes := _list_changes(files, name, edited, complete, files == directory)):
            return []
        version = _compute_version(directory, name, committed)
        if not (overwrite or (header and header[2] == version)):
            cause = f"{name} has changed since {path} was printed from it"
            raise InputError(
                f"nothing was changed, because {cause if header else f'{path} has no version line'}"
                f". Repeat your edit in the output of `splitcast site settings {directory} {name}`,"
                " or pass --overwrite to make all of these changes:\n  " + "\n  ".join(changes)
            )
        mode = PUBLIC_MODE if name in PUBLIC_NAMES else PRIVATE_MODE
        replace_file(files / name, complete, mode, keeps_link=name == SETTINGS_FILE)
        return changes

    return name, edit_versioned_site(directory, replace_document)


def _compute_version(directory: Path, name: str, committed: Configuration | None) -> str:
    """The version identifies the last write: by its log position, or else by the file's inode."""
    if committed:
        items = documents.group_by_file(committed.items).get(name, {})
        state: object = sorted(items.items()), committed.get_forgotten_position()
    elif (path := get_document_directory(directory) / name).exists():
        state = path.read_bytes(), path.stat().st_ino, path.stat().st_ctime_ns
    else:
        state = None
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode((name, state)))


def _add_local_settings(directory: Path, path: Path, content: bytes) -> bytes:
    """The file may have the addresses of any replica, but only this one's are no mistake."""
    try:
        fields = msgspec.toml.decode(content)
    except msgspec.DecodeError as error:
        raise InputError(f"nothing was changed: {path}: {error}") from error
    local = read_settings(directory)
    for key in LOCAL_SETTINGS:
        if fields.setdefault(key, getattr(local, key)) != getattr(local, key):
            raise InputError(
                f"nothing was changed, because each replica has its own {key}; delete it from "
                f"{path}, and set it in {directory / LISTEN_FILE}"
            )
    return msgspec.toml.encode({"format_version": SETTINGS_VERSION} | fields)


def _validate_document(directory: Path, files: Path, candidate: Path, name: str) -> None:
    """Raise InputError if the site could not start with the document `name` of `candidate`."""
    site_id = read_card((candidate if name == SETTINGS_FILE else files) / CARD_FILE).site_id
    if name == SETTINGS_FILE:
        if (settings := read_settings(candidate)).site_id != site_id:
            raise InputError(f"site_id must stay {site_id!r}")
        parse_model_settings(settings.model, directory)
    elif name == CARD_FILE:
        card = read_card(candidate / name)
        validate_site(card.site_id, card.build_entry())
        if repeated_ids := [key for key, count in Counter(card.detectors).items() if count > 1]:
            raise InputError(f"{name} lists detector {repeated_ids[0]!r} twice")
        own = compute_fingerprint(read_certificate(candidate / IDENTITY_FILE))
        if card.site_id != site_id or own not in map(compute_fingerprint, card.certificates):
            raise InputError(f"{name} must keep site_id {site_id!r} and this site's certificate")
    elif name == MANIFEST_FILE:
        parameters = load_site_configuration(candidate).manifest.parameters
        if joined := read_recorded_parameters(directory) or read_joined_parameters(files):
            validate_parameter_change(joined, parameters)


def _list_changes(
    files: Path, name: str, edited: Values, content: bytes, keeps_text: bool
) -> list[str]:
    """The lines have no secret. A site without replicas also `keeps_text` such as its addresses."""
    try:
        values = documents.read_values(files, name)
    except InputError:
        return [f"replace the invalid {name}"]
    changes = [
        f"{'remove' if value is None else 'change' if key in values else 'add'} "
        + documents.describe_key(key)
        for key, value in sorted(compute_edits(values, edited).items())
        if not (documents.is_token_key(key) and key in values and value)  # only its rank changes
    ]
    if not changes and (
        values != edited or (keeps_text and content != _read_content(files / name))
    ):
        return [f"change the text of {name}"]
    return changes


def _read_content(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""
