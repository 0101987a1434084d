"""Writes a manifest as signed static files: one per site, and one for relays.

A file whose content is unchanged is not written, so its site's poll ends with HTTP status 304.
The published files are the only record of what was published, and count only if they verify.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.downloads import RELAY_MEMBERS_FILE, SITES_DIRECTORY, get_site_file_name
from splitcast.region.manifest import MANIFEST_VERSION, Manifest, list_withdrawals
from splitcast.region.manifest_file import write_manifest
from splitcast.region.signatures import extract_public_key
from splitcast.region.signed_files import (
    MaintainerKey,
    RelayMember,
    RelayMembers,
    SignedContent,
    SiteRevision,
    generate_maintainer_key,
    read_maintainer_key,
    verify_file,
    write_maintainer_key,
)
from splitcast.region.topology import extract_site_manifests
from splitcast.system.files import replace_file

DEFAULT_VALIDITY_DAYS = 90
WRITER_COUNT = 16  # each file waits for its own flush


@dataclass(frozen=True)
class PublishedFile:
    content: SignedContent
    fingerprint: str  # of the key that signed it


def get_key_path(manifest_path: Path) -> Path:
    return manifest_path.with_name(f"{manifest_path.stem}.maintainer-key")


def require_revision(path: Path, manifest: Manifest, last_revision: int) -> None:
    """Refuse an earlier version of the manifest, which may lack a removal."""
    if manifest.revision < last_revision:
        raise InputError(
            f"{path} has revision {manifest.revision}, but revision {last_revision} is published "
            "or saved, so the file is an outdated copy. Put the current one back. If that is lost, "
            f"repeat the later changes in the file, and set `revision = {last_revision}` in it"
        )


class RevisionPublisher:
    """Publishes one manifest to one directory. The caller holds the manifest's lock."""

    def __init__(self, manifest_path: Path, directory: Path, validity_days: int) -> None:
        """Create the maintainer's key at the first use."""
        self._manifest_path, self._directory = manifest_path, directory
        self._validity_s = validity_days * 86_400
        key_path = get_key_path(manifest_path)
        if directory.resolve() in key_path.resolve().parents:
            raise InputError(
                f"{directory} would be public, but contains the private key {key_path}; "
                "choose a directory of its own"
            )
        paths = list(directory.glob(f"{SITES_DIRECTORY}/*.json"))
        has_key = key_path.exists()
        self.key = read_maintainer_key(key_path) if has_key else generate_maintainer_key()
        self._files: dict[str, PublishedFile] = {}  # by name in the directory
        for path in paths:
            self._load_file(f"{SITES_DIRECTORY}/{path.name}", SiteRevision)
        self._load_file(RELAY_MEMBERS_FILE, RelayMembers)
        if paths and not self._files:
            raise InputError(
                f"the files in {directory} are not signed with {key_path}; restore that key from "
                "a copy that is newer than its last rotation. Or run `splitcast region rotate-key "
                "--stolen` and publish to an empty directory, after which every site must join "
                "with --trust again"
            )
        if not has_key:
            write_maintainer_key(key_path, self.key)

    @property
    def last_revision(self) -> int:
        """The highest one that is published, or -1."""
        return max((file.content.revision for file in self._files.values()), default=-1)

    def publish_manifest(self, manifest: Manifest, registrar_url: str) -> tuple[int, list[str]]:
        """Return the published revision, and the sites whose file was written."""
        self.key = read_maintainer_key(get_key_path(self._manifest_path))  # it may be rotated
        published = [file.content for file in self._files.values()]
        if any(content.region_id != manifest.parameters.region_id for content in published):
            raise InputError(f"{self._directory} has the files of another region; choose another")
        last_revision = self.last_revision
        require_revision(self._manifest_path, manifest, last_revision)
        contents = self._build_contents(manifest, registrar_url)
        changed_names = {name for name in contents if self._is_changed(name, contents[name])}
        revision = max(manifest.revision, last_revision + bool(changed_names))
        if revision != manifest.revision:  # as after an edit of the file's holidays
            write_manifest(self._manifest_path, replace(manifest, revision=revision))
        now, updates = int(time.time()), {}
        for name, content in contents.items():
            previous = self._files.get(name)
            if previous and name not in changed_names:
                remaining_s = previous.content.expires_at - now
                is_valid = self._validity_s / 2 < remaining_s <= self._validity_s
                if is_valid and previous.fingerprint == self.key.fingerprint:
                    continue
                content = previous.content
            else:
                content = replace(content, revision=revision)
            signed_at = max(now, previous.content.signed_at + 1 if previous else 0)
            content = replace(content, signed_at=signed_at, expires_at=now + self._validity_s)
            updates[name] = _add_withdrawals(previous.content, content) if previous else content
        (self._directory / SITES_DIRECTORY).mkdir(parents=True, exist_ok=True)
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            list(executor.map(self._write_file, updates, updates.values()))
        site_ids = [item.site_id for item in updates.values() if isinstance(item, SiteRevision)]
        return revision, site_ids

    def _load_file(self, name: str, content_type: type[SignedContent]) -> None:
        with suppress(FileNotFoundError, InputError):  # it is then written again
            data = (self._directory / name).read_bytes()
            content, fingerprints = verify_file(data, content_type, self.key.chain[0].fingerprint)
            if fingerprints == _list_fingerprints(self.key)[: len(fingerprints)]:
                self._files[name] = PublishedFile(content, fingerprints[-1])

    def _write_file(self, name: str, content: SignedContent) -> None:
        replace_file(self._directory / name, self.key.sign_file(content))
        self._files[name] = PublishedFile(content, self.key.fingerprint)

    def _is_changed(self, name: str, content: SignedContent) -> bool:
        if name not in self._files:
            return True
        previous = replace(self._files[name].content, revision=0, signed_at=0, expires_at=0)
        if isinstance(previous, SiteRevision) and isinstance(content, SiteRevision):
            previous = replace(
                previous, removal_revision=content.removal_revision, withdrawal_times={}
            )
        return previous != content

    def _build_contents(self, manifest: Manifest, registrar_url: str) -> dict[str, SignedContent]:
        region_id = manifest.parameters.region_id
        excerpts: dict[str, Manifest | None] = {
            file.content.site_id: None
            for file in self._files.values()
            if isinstance(file.content, SiteRevision)
        }
        for site_id, excerpt in extract_site_manifests(manifest).items():
            excerpts[site_id] = replace(
                excerpt, format_version=MANIFEST_VERSION, revision=0, removal_revision=0
            )
        contents: dict[str, SignedContent] = {
            get_site_file_name(site_id): SiteRevision(
                region_id=region_id,
                site_id=site_id,
                registrar_url=registrar_url,
                excerpt=site_excerpt,
                removal_revision=manifest.removal_revision,
            )
            for site_id, site_excerpt in excerpts.items()
        }
        members = RelayMembers(region_id=region_id, members=list_relay_members(manifest))
        return {RELAY_MEMBERS_FILE: members} | contents


def list_relay_members(manifest: Manifest) -> dict[str, RelayMember]:
    members = {}
    for site_id, site in manifest.sites.items():
        if neighbors := tuple(
            key for key in site.neighbors if site.outbound_only or manifest.sites[key].outbound_only
        ):
            public_keys = tuple(map(extract_public_key, site.certificates))
            members[site_id] = RelayMember(public_keys, neighbors)
    return members


def _add_withdrawals(previous: SignedContent, content: SignedContent) -> SignedContent:
    if not (isinstance(previous, SiteRevision) and isinstance(content, SiteRevision)):
        return content
    withdrawals = list_withdrawals(previous.excerpt, content.excerpt, content.site_id)
    added_times = dict.fromkeys(withdrawals, content.signed_at)
    return replace(content, withdrawal_times=previous.withdrawal_times | added_times)


def _list_fingerprints(key: MaintainerKey) -> tuple[str, ...]:
    return tuple(element.fingerprint for element in key.chain)
