"""The line in a shared TOML file that names the committed state from which the file was written.

A copy of the file keeps the line, so it shows which changes the copy lacks. In site.toml it is a
key, which TOML libraries preserve. In the other files it is a comment. A copy of an input file
under another shared name has two lines: its own, and the original's, which is part of its content.
"""

import codecs
import re
from collections.abc import Iterable
from typing import NamedTuple

import xxhash

from splitcast.region.annotations import ANNOTATIONS_FILE
from splitcast.region.detector_details import DETAILS_FILE
from splitcast.region.manifest_file import MANIFEST_FILE
from splitcast.region.membership import CARD_FILE
from splitcast.region.site_configuration import SETTINGS_FILE, SOURCES_FILE
from splitcast.replication.configuration import (
    GRANT_PREFIX,
    MAX_DELETED_ITEM_COUNT,
    Configuration,
    Edits,
    Item,
    Position,
)

REVISION_KEY = "replica_revision"
CURRENT_REVISION = "current"  # with which an operator declares a file to be an edit
# The files that a site reads, besides site.toml. Their lines name them.
INPUT_FILES = ANNOTATIONS_FILE, CARD_FILE, DETAILS_FILE, MANIFEST_FILE, SOURCES_FILE

_ASSIGNMENT = rf"""[ \t]*{REVISION_KEY}[ \t]*=[ \t]*["']([\w.-]*)["'](.*)\n?""".encode()
_KEY_PATTERN = re.compile(b"^" + _ASSIGNMENT, re.MULTILINE)
_COMMENT_PATTERN = re.compile(rb"^[ \t]*#" + _ASSIGNMENT, re.MULTILINE)
_REVISION_PATTERN = re.compile(r"(\d{1,20})\.(\d{1,20})-(\w+)-(\w*)-([\w.]*)")


class Revision(NamedTuple):
    position: Position  # of the last change of the file's items
    file_id: str  # a digest of the site's id and the file's name
    names_digest: str = ""  # in site.toml, of the shared files that exist
    grant_digests: tuple[str, ...] = ()  # of the keys of the file's tokens and approvals

    def format_text(self) -> str:
        (epoch, index), grants = self.position, ".".join(self.grant_digests)
        return f"{epoch}.{index}-{self.file_id}-{self.names_digest}-{grants}"


def build_revision(site_id: str, name: str, files: dict[str, dict[str, Item]]) -> str | None:
    """`files` has the committed items by file name. An absent file or a key has no revision."""
    names = [key for key in files if any(item.value is not None for item in files[key].values())]
    if name not in names or not name.endswith(".toml"):
        return None
    keys = [key for key, item in files[name].items() if item.value is not None]
    return Revision(
        max(item.position for item in files[name].values()),
        _compute_digest([site_id, name]),
        _compute_digest(sorted(names)) if name == SETTINGS_FILE else "",
        tuple(sorted(_compute_digest([key]) for key in keys if key.startswith(GRANT_PREFIX))),
    ).format_text()


def parse_revision(site_id: str, name: str, text: str | None) -> Revision | None:
    """Return None unless `text` is a revision of the file `name` of the site `site_id`."""
    match = _REVISION_PATTERN.fullmatch(text or "")
    if not match or match[3] != _compute_digest([site_id, name]):
        return None
    return Revision((int(match[1]), int(match[2])), match[3], match[4], tuple(match[5].split(".")))


def find_revision(name: str, content: bytes | None) -> str | None:
    pattern = _KEY_PATTERN if name == SETTINGS_FILE else _COMMENT_PATTERN
    matches = pattern.finditer((content or b"").removeprefix(codecs.BOM_UTF8))
    lines = [(x[1].decode(), _find_owner(x)) for x in matches if not _is_content(name, x)]
    own_texts = [text for text, owner in lines if owner == name or text == CURRENT_REVISION]
    return next(iter(own_texts or [text for text, _ in lines]), None)


def replace_revision(name: str, content: bytes, revision: str | None) -> bytes:
    """Return `content` with `revision` in its first line, or without any if that is None."""
    mark = codecs.BOM_UTF8 if content.startswith(codecs.BOM_UTF8) else b""
    prefix = "" if name == SETTINGS_FILE else "# "
    suffix = f" in {name}" if name in INPUT_FILES else ""
    line = f'{prefix}{REVISION_KEY} = "{revision}"  # keep this line{suffix}\n' if revision else ""
    is_edit = find_revision(name, content) == CURRENT_REVISION  # of the original too
    content = _COMMENT_PATTERN.sub(
        lambda match: match[0] if _is_content(name, match) and not is_edit else b"",
        content.removeprefix(mark),
    )
    if name == SETTINGS_FILE:  # its copy under another name keeps the key
        content = _KEY_PATTERN.sub(b"", content)
    return mark + line.encode() + content


def has_revoked_grant(edits: Edits, current: Configuration, position: Position = (0, 0)) -> bool:
    """Return whether `edits` add a token or an approval that was deleted after `position`."""
    keys = [key for key in edits.keys() & current.items.keys() if key.startswith(GRANT_PREFIX)]
    items = [current.items[key] for key in keys if edits[key] is not None]
    return any(item.value is None and item.position > position for item in items)


def rebase_copy(
    revision: Revision, differences: Edits, current: Configuration
) -> tuple[Edits, list[str]]:
    """Split the `differences` from `current` of a file that was written at `revision`.

    Return the hand edits, and the keys of the items that have changed since `revision`. The
    removal of a grant that the file had always applies.
    """
    deletions = [item.position for item in current.items.values() if item.value is None]
    # No deletion is recorded from before the group's first epoch, or beyond the newest ones.
    is_complete = len(deletions) < MAX_DELETED_ITEM_COUNT
    absent = Item(None, (min(current.history, default=0), 0) if is_complete else min(deletions))
    edits = {
        key: value
        for key, value in differences.items()
        if current.items.get(key, absent).position <= revision.position
        or (value is None and _compute_digest([key]) in revision.grant_digests)
    }
    return edits, [key for key in differences if key not in edits]


def _find_owner(match: re.Match[bytes]) -> str | None:
    return next((name for name in INPUT_FILES if f" {name}".encode() in match[2]), None)


def _is_content(name: str, match: re.Match[bytes]) -> bool:
    return name not in (SETTINGS_FILE, *INPUT_FILES) and _find_owner(match) is not None


def _compute_digest(parts: Iterable[str]) -> str:
    return xxhash.xxh32_hexdigest("/".join(parts).encode())
