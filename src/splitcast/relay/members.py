"""Where a relay learns its members: a manifest's file, or a region's signed files."""

from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from splitcast.errors import InputError, SplitcastError
from splitcast.region.downloads import RELAY_MEMBERS_FILE, download_file
from splitcast.region.manifest_file import read_manifest
from splitcast.region.publishing import list_relay_members
from splitcast.region.signed_files import FileVersion, RelayMember, RelayMembers, verify_file
from splitcast.system.files import replace_file


def read_manifest_members(path: Path) -> Mapping[str, RelayMember]:
    return list_relay_members(read_manifest(path))


class SignedMembers:
    """Follows the signed list of members. It refuses an older, altered or foreign one."""

    def __init__(self, url: str, fingerprint: str, cache_path: Path | None) -> None:
        self.content: RelayMembers | None = None
        self._url, self._fingerprint = f"{url}/{RELAY_MEMBERS_FILE}", fingerprint
        self._cache_path, self._max_version = cache_path, FileVersion(0, 0)
        if cache_path:
            with suppress(SplitcastError, OSError):  # the first download replaces it
                self._accept_file(cache_path.read_bytes())

    def fetch_members(self) -> Mapping[str, RelayMember]:
        previous, data = self.content, download_file(self._url)
        content = self._accept_file(data)
        if self._cache_path and content != previous:
            with suppress(OSError):  # a removal must apply on a full disk too
                replace_file(self._cache_path, data)
        return content.members

    def _accept_file(self, data: bytes) -> RelayMembers:
        content, fingerprints = verify_file(data, RelayMembers, self._fingerprint)
        if (known := self.content) and (
            content.region_id != known.region_id
            or content.version.is_superseded(known.version, self._max_version)
        ):
            raise InputError(f"{self._url} is older than the applied file, or of another region")
        self.content, self._fingerprint = content, fingerprints[-1]
        self._max_version = FileVersion(*map(max, self._max_version, content.version))
        return content
