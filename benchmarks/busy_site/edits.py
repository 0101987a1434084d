"""Edits of a site's files, which are written before the load starts."""

from pathlib import Path

from msgspec import toml
from msgspec.structs import replace

from splitcast.region.manifest_file import MANIFEST_FILE, encode_manifest, read_manifest
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.settings.site_configuration import SETTINGS_FILE, generate_token, read_settings
from splitcast.system.files import replace_file


def plan_edits(directory: Path) -> list[tuple[str, tuple[Path, Path] | None]]:
    """Return the name of each edit, with the source and the target of a rename."""
    settings, card = read_settings(directory), read_card(directory / CARD_FILE)
    manifest = read_manifest(directory / MANIFEST_FILE)
    settings = replace(settings, read_tokens=(*settings.read_tokens, generate_token()))
    card = replace(card, detectors=(*card.detectors, f"new{len(card.detectors)}"))
    manifest = replace(manifest, revision=manifest.revision + 1, links=manifest.links[1:])
    edits = [("no edit", None)]
    for name, file_name, content in (
        ("new token", SETTINGS_FILE, toml.encode(settings)),
        ("new detector", CARD_FILE, toml.encode(card)),
        ("new manifest", MANIFEST_FILE, encode_manifest(manifest)),
    ):
        replace_file(source := directory.with_name(file_name), content)
        edits.append((name, (source, directory / file_name)))
    return edits
