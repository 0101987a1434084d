"""Each replica's own key, and the registry of the members' keys, which is a document in the log.

TLS admits any certificate that is signed with replication.pem, which a removed replica has too. So
each end then looks the other's key up in the registry. A replica that was absent may not know a
new member. That member's certificate therefore has a chain of endorsements: the replica that added
it has signed its name and key. A chain counts from a known member, and never from a removed one.
"""

import ssl
from collections.abc import Iterable
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from msgspec import MsgspecError, Struct, json, msgpack

from splitcast.errors import InputError
from splitcast.region.certificates import NOT_AFTER, NOT_BEFORE
from splitcast.replica.documents import FILE_PREFIX
from splitcast.replication.configuration import Configuration
from splitcast.settings.replica_settings import (
    REGISTRY_FILE,
    REPLICA_KEY_FILE,
    REPLICATION_IDENTITY_FILE,
    read_replica_settings,
)
from splitcast.system.files import PRIVATE_MODE, lock_file, replace_file
from splitcast.transport.identity import VERIFY_NO_CHECK_TIME

REGISTRY_KEY = FILE_PREFIX + REGISTRY_FILE
CHAIN_OID = x509.ObjectIdentifier("2.25.1935764595")  # of the certificate's extension
AUTHORITY_NAME = x509.Name.from_rfc4514_string("CN=splitcast-replicas")


class Endorsement(Struct, frozen=True, array_like=True):
    name: str
    public_key: bytes
    signature: bytes = b""  # by the key of the chain's preceding element

    def encode_claim(self) -> bytes:
        return msgpack.encode(("replica", self.name, self.public_key))


Chain = list[Endorsement]  # it ends with the certificate's own replica


class Registry(Struct, frozen=True):
    """A member of an upgraded site has the key b"" until it has registered its own."""

    keys: dict[str, bytes] = {}
    removed_names: tuple[str, ...] = ()

    def merge_registry(self, other: "Registry") -> "Registry":
        """A registered key and a removal are permanent, so no order of merges undoes them."""
        removed_names = tuple(sorted({*self.removed_names, *other.removed_names}))
        keys = {
            name: self.keys.get(name) or other.keys.get(name, b"")
            for name in sorted({*self.keys, *other.keys}.difference(removed_names))
        }
        return Registry(keys, removed_names)

    def register_key(self, owner: Endorsement, member_names: Iterable[str] = ()) -> "Registry":
        """The first key of an upgraded site must not lock its other `member_names` out."""
        keys = {} if self.keys else dict.fromkeys(member_names, b"")
        return self.merge_registry(Registry(keys | {owner.name: owner.public_key}))

    def find_refusal(self, chain: Chain, name: str) -> str | None:
        """Return why the holder of the last key in `chain` is not the member `name`."""
        if name in self.removed_names:
            return f"replica {name} was removed from the site; delete its directory"
        if chain and chain[-1].name == name and self._is_endorsed(chain):
            return None
        return (
            f"{REPLICA_KEY_FILE} is not the key of replica {name}; restore that file, or replace "
            "the replica with `replica remove` and `replica add`"
        )

    def _is_endorsed(self, chain: Chain) -> bool:
        for index, element in reversed(list(enumerate(chain))):
            if element.name in self.keys:
                return self.keys[element.name] in (b"", element.public_key)
            if element.name in self.removed_names or (
                index and not _is_signed(element, chain[index - 1])
            ):
                return False
        return not self.keys  # as before the first start after an upgrade


def decode_registry(configuration: Configuration) -> Registry:
    item = configuration.items.get(REGISTRY_KEY)
    return json.decode(item.value, type=Registry) if item and item.value else Registry()


def read_registry(documents: Path) -> Registry:
    path = documents / REGISTRY_FILE
    try:
        return json.decode(path.read_bytes(), type=Registry) if path.exists() else Registry()
    except MsgspecError as error:
        raise InputError(f"{path}: {error}") from error


def register_key(documents: Path, owner: Endorsement, member_names: Iterable[str] = ()) -> None:
    registry = read_registry(documents).register_key(owner, member_names)
    replace_file(documents / REGISTRY_FILE, json.encode(registry), PRIVATE_MODE)


def create_replica_key(directory: Path, name: str, endorser: Path | None = None) -> Endorsement:
    """Write a new key, which the replica in the directory `endorser` signs."""
    key, chain = Ed25519PrivateKey.generate(), read_own_chain(endorser) if endorser else []
    own = Endorsement(name, key.public_key().public_bytes_raw())
    if endorser:
        signature = _read_key(endorser / REPLICA_KEY_FILE).sign(own.encode_claim())
        own = Endorsement(name, own.public_key, signature)
    subject = x509.Name.from_rfc4514_string("CN=splitcast-replica")
    certificate = (
        x509.CertificateBuilder(AUTHORITY_NAME, subject, key.public_key(), 2, NOT_BEFORE, NOT_AFTER)
        .add_extension(x509.UnrecognizedExtension(CHAIN_OID, msgpack.encode([*chain, own])), False)
        .sign(_read_key(directory / REPLICATION_IDENTITY_FILE), None)
    )
    content = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    content += certificate.public_bytes(Encoding.PEM)
    replace_file(directory / REPLICA_KEY_FILE, content, PRIVATE_MODE)
    return own


def read_own_chain(directory: Path) -> Chain:
    """A replica of release 0.6.0 or earlier gets its key at the first use."""
    path = directory / REPLICA_KEY_FILE
    if not path.exists() and (settings := read_replica_settings(directory)):
        with lock_file(directory / REPLICATION_IDENTITY_FILE):
            if not path.exists():
                create_replica_key(directory, settings.name)
    try:
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
    except (OSError, ValueError) as error:
        raise InputError(f"cannot load {path}: {error}") from error
    if not (chain := decode_chain(certificate.public_bytes(Encoding.DER))):
        raise InputError(f"{path} is not the key of a replica")
    return chain


def decode_chain(certificate_der: bytes) -> Chain:
    """Return an empty chain unless the certificate has one that ends with its own key."""
    try:
        certificate = x509.load_der_x509_certificate(certificate_der)
        extension = certificate.extensions.get_extension_for_oid(CHAIN_OID).value
        chain = msgpack.decode(extension.public_bytes(), type=Chain)
        is_own = certificate.public_key() == Ed25519PublicKey.from_public_bytes(
            chain[-1].public_key
        )
    except (ValueError, IndexError, MsgspecError, x509.ExtensionNotFound):
        return []
    return chain if is_own else []


def create_tls_context(directory: Path, protocol: int) -> ssl.SSLContext:
    read_own_chain(directory)
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= VERIFY_NO_CHECK_TIME
    # The certificate in replication.pem can sign no other, so its key gets one that can.
    key = _read_key(directory / REPLICATION_IDENTITY_FILE)
    authority = (
        x509.CertificateBuilder(
            AUTHORITY_NAME, AUTHORITY_NAME, key.public_key(), 1, NOT_BEFORE, NOT_AFTER
        )
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .sign(key, None)
    )
    context.load_verify_locations(cadata=authority.public_bytes(Encoding.DER))
    try:
        context.load_cert_chain(directory / REPLICA_KEY_FILE, password="")
    except OSError as error:
        raise InputError(f"cannot load {directory / REPLICA_KEY_FILE}: {error}") from error
    return context


def _is_signed(element: Endorsement, signer: Endorsement) -> bool:
    try:
        key = Ed25519PublicKey.from_public_bytes(signer.public_key)
        key.verify(element.signature, element.encode_claim())
    except (InvalidSignature, ValueError):
        return False
    return True


def _read_key(path: Path) -> Ed25519PrivateKey:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), None)
    except (OSError, ValueError, TypeError) as error:
        raise InputError(f"cannot load {path}: {error}") from error
    if not isinstance(key, Ed25519PrivateKey):
        raise InputError(f"cannot load {path}: expected an Ed25519 key")
    return key
