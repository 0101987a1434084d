"""The files that a maintainer signs, and the maintainer's key.

A file is JSON: its `content`, the `signature` of exactly those bytes, and `keys`, the maintainer's
keys from the first to the current one, each signed by its predecessor. A reader that trusts any key
of that chain can verify the file, and from then on trusts only the last key.
"""

import hashlib
import time
from pathlib import Path
from typing import ClassVar, NamedTuple, TypeVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Raw, Struct, json

from splitcast.errors import InputError
from splitcast.region.manifest import Manifest, Revision
from splitcast.region.signatures import is_signed, sign_content
from splitcast.system.files import PRIVATE_MODE, read_toml, write_toml

SIGNED_FILE_VERSION = 1
MAINTAINER_KEY_VERSION = 1
KEY_PURPOSE = "maintainer key"


class SignedContent(Struct, frozen=True, kw_only=True):
    purpose: ClassVar[str]

    region_id: str
    revision: Revision = 0  # the last one that changed this file's content
    signed_at: int = 0  # Unix seconds; it orders the files of one revision
    expires_at: int = 0

    @property
    def version(self) -> "FileVersion":
        return FileVersion(self.revision, self.signed_at)


class SiteRevision(SignedContent, frozen=True, kw_only=True):
    """What one site needs of a revision. The excerpt's own revision numbers are 0."""

    purpose = "site revision"

    site_id: str
    registrar_url: str = ""
    excerpt: Manifest | None  # None after the site's removal
    removal_revision: Revision = 0
    # The `signed_at` of the last file that dropped a neighbor's certificate or all of them, by
    # fingerprint or site_id. A file that lacks such an entry is from a publisher that has lost it.
    withdrawal_times: dict[str, int] = {}


class FileVersion(NamedTuple):
    revision: int
    signed_at: int

    def is_superseded(self, applied: "FileVersion", maximum: "FileVersion") -> bool:
        """`maximum` has the highest value of each field among all files that a reader has applied.

        A lower revision with a later signature is from a maintainer's restored directory, and a
        higher one with an earlier signature from before that restore. The revision outweighs the
        signature only if an applied one is in the future, as after a wrong clock.
        """
        is_renewal = self.revision == applied.revision and self.signed_at >= applied.signed_at
        is_time_comparable = self.signed_at != maximum.signed_at <= time.time()
        is_newer = self.signed_at > maximum.signed_at or (
            self.revision > maximum.revision and not is_time_comparable
        )
        return not (is_renewal or is_newer)


class RelayMember(Struct, frozen=True):
    public_keys: tuple[bytes, ...]
    neighbors: tuple[str, ...]


class RelayMembers(SignedContent, frozen=True, kw_only=True):
    """The sites that have an edge with an outbound-only end."""

    purpose = "relay members"

    members: dict[str, RelayMember]


Content = TypeVar("Content", bound=SignedContent)


class ChainedKey(Struct, frozen=True):
    public_key: bytes
    signature: bytes = b""  # by the preceding key

    @property
    def fingerprint(self) -> str:
        return hashlib.sha256(self.public_key).hexdigest()


class _SignedFile(Struct, frozen=True):
    format_version: int
    keys: tuple[ChainedKey, ...]
    signature: bytes
    content: Raw


class MaintainerKey(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = MAINTAINER_KEY_VERSION
    private_key: bytes
    chain: tuple[ChainedKey, ...]

    @property
    def fingerprint(self) -> str:
        return self.chain[-1].fingerprint

    def sign_file(self, content: SignedContent) -> bytes:
        encoded = json.encode(content)
        key = Ed25519PrivateKey.from_private_bytes(self.private_key)
        signature = sign_content(key, content.purpose, encoded)
        return json.encode(_SignedFile(SIGNED_FILE_VERSION, self.chain, signature, Raw(encoded)))


def generate_maintainer_key(predecessor: MaintainerKey | None = None) -> MaintainerKey:
    key, chain, signature = Ed25519PrivateKey.generate(), list[ChainedKey](), b""
    public_key = key.public_key().public_bytes_raw()
    if predecessor:
        chain += predecessor.chain
        previous_key = Ed25519PrivateKey.from_private_bytes(predecessor.private_key)
        signature = sign_content(previous_key, KEY_PURPOSE, public_key)
    chain.append(ChainedKey(public_key, signature))
    return MaintainerKey(private_key=key.private_bytes_raw(), chain=tuple(chain))


def read_maintainer_key(path: Path) -> MaintainerKey:
    key = read_toml(path, MaintainerKey, MAINTAINER_KEY_VERSION)
    if len(key.private_key) != 32 or not key.chain:
        raise InputError(f"{path} is damaged; restore it from a copy")
    return key


def write_maintainer_key(path: Path, key: MaintainerKey) -> None:
    write_toml(path, key, PRIVATE_MODE)


def verify_file(
    data: bytes, content_type: type[Content], trusted_fingerprint: str
) -> tuple[Content, tuple[str, ...]]:
    """Return the content, and the fingerprints from the trusted key to the one that signed it."""
    try:
        file = json.decode(data, type=_SignedFile)
    except (msgspec.MsgspecError, ValueError, RecursionError) as error:
        raise InputError(f"the file is truncated, or is no signed revision: {error}") from error
    if file.format_version != SIGNED_FILE_VERSION:
        raise InputError(
            f"the file has format_version {file.format_version}; this version of splitcast reads "
            f"format_version {SIGNED_FILE_VERSION}"
        )
    fingerprints = tuple(key.fingerprint for key in file.keys)
    if trusted_fingerprint not in fingerprints:
        raise InputError(
            f"the file is not signed by the trusted key {trusted_fingerprint}, or by a successor"
        )
    start = fingerprints.index(trusted_fingerprint)
    signer = file.keys[start]
    for key in file.keys[start + 1 :]:
        if not is_signed(signer.public_key, key.signature, KEY_PURPOSE, key.public_key):
            raise InputError(f"the trusted key has not signed the file's key {key.fingerprint}")
        signer = key
    if not is_signed(signer.public_key, file.signature, content_type.purpose, bytes(file.content)):
        raise InputError("the file's signature is invalid, so it was altered")
    try:
        return json.decode(file.content, type=content_type), fingerprints[start:]
    except msgspec.MsgspecError as error:
        raise InputError(f"this version of splitcast cannot read the file: {error}") from error
