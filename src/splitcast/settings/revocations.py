"""The revocations in a site.toml that is invalid. Such a file withdraws access, but grants none."""

import re
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from splitcast.settings.site_configuration import (
    SETTINGS_FILE,
    TOKEN_SETTINGS,
    SiteSettings,
    replace_derived_token,
)

_STRING = r""""(?:[^"\\\n]|\\.)*"|'[^'\n]*'"""
_COMMENT_PATTERN = re.compile(rf"({_STRING})|#.*")
_BLOCKS_PATTERN = re.compile(rf"^\s*blocked_neighbors\s*=[\s\[]*((?:(?:{_STRING})[\s,]*)*)", re.M)


def read_revocations(directory: Path, running: SiteSettings) -> SiteSettings:
    """Return `running` without the tokens and approvals that the text lacks, and with its blocks.

    A parser would stop at the typing error. A file that names no token setting is not an edit of
    the settings, but is empty or unreadable, and changes nothing.
    """
    text = ""
    with suppress(OSError):
        text = (directory / SETTINGS_FILE).read_bytes().decode(errors="replace")
    text = _COMMENT_PATTERN.sub(r"\1", text)
    if not any(name in text for name in TOKEN_SETTINGS):
        return running
    # An operator token that follows from the peer key is valid without being in the file.
    stated_tokens = replace_derived_token(directory, running).operator_tokens
    derived_tokens = {*running.operator_tokens} - {*stated_tokens}
    tokens = {
        name: tuple(
            token
            for token in getattr(running, name)
            if _contains_value(text, token) or (token in derived_tokens and name not in text)
        )
        for name in TOKEN_SETTINGS
    }
    blocks = _BLOCKS_PATTERN.search(text)
    blocked_ids = [item[1:-1] for item in re.findall(_STRING, blocks[1] if blocks else "")]
    return replace(
        running,
        **tokens,
        named_tokens={x: y for x, y in running.named_tokens.items() if y.sha256 in text},
        blocked_neighbors=tuple(dict.fromkeys([*running.blocked_neighbors, *blocked_ids])),
        approved_fingerprints={
            neighbor_id: tuple(filter(text.__contains__, fingerprints))
            for neighbor_id, fingerprints in running.approved_fingerprints.items()
        },
    )


def _contains_value(text: str, value: str) -> bool:
    """`value` may be in a literal string, or in a basic one with escapes."""
    escaped = value.replace("\\", "\\\\").replace('"', '\\"')
    return any(re.search(rf"(?<!\w){re.escape(x)}(?!\w)", text) for x in (value, escaped))
