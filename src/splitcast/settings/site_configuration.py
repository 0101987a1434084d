"""A site directory: private settings, the manifest excerpt, and the approved peers."""

import hashlib
import hmac
import ipaddress
import os
import secrets
from collections import defaultdict
from collections.abc import Callable, Hashable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, fields
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

from msgspec import Meta, Struct, toml
from msgspec.structs import asdict, replace

from splitcast.errors import InputError
from splitcast.region.detector_details import DETAILS_FILE
from splitcast.region.detector_ids import build_aliases
from splitcast.region.documents import DOCUMENT_NAMES, get_document_directory
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest import (
    MANIFEST_VERSION,
    LocalManifest,
    Manifest,
    SiteEntry,
    compute_manifest_digest,
    get_published_manifest,
)
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.region.own_detectors import apply_own_detectors
from splitcast.region.parameters import restore_fixed_parameters, validate_parameter_change
from splitcast.schema.region_parameters import RegionParameters
from splitcast.settings.api_access import CorsOrigin, NamedToken, TokenName
from splitcast.system.caches import CachingPickler, FileCache, LastResultCache
from splitcast.system.files import PRIVATE_MODE, read_toml, replace_file, write_toml

SETTINGS_VERSION = 1
SETTINGS_FILE = "site.toml"
IDENTITY_FILE = "identity.pem"
NEXT_IDENTITY_FILE = "identity-next.pem"
API_CERTIFICATE_FILE = "api-certificate.pem"
API_KEY_FILE = "api-key.pem"
PENDING_API_KEY_FILE = "api-key.pending-{}.pem"  # with a digest of its certificate
REPLICA_FILE = "replica.toml"
LISTEN_FILE = "listen.toml"  # has a replica's LOCAL_SETTINGS
ROUTES_FILE = "routes.toml"
SOURCES_FILE = "sources.toml"
SUBSCRIPTION_FILE = "membership.toml"
STATE_DIRECTORY = "state"
PARAMETERS_FILE = f"{STATE_DIRECTORY}/parameters.toml"  # under which the stores were written
# The restricted subscription of a site that cannot write its own directory.
RESTRICTION_FILE = f"{STATE_DIRECTORY}/{SUBSCRIPTION_FILE}"
CONFIGURATION_FILES = (
    SETTINGS_FILE,
    MANIFEST_FILE,
    CARD_FILE,
    IDENTITY_FILE,
    API_CERTIFICATE_FILE,
    API_KEY_FILE,
    REPLICA_FILE,
    LISTEN_FILE,
    ROUTES_FILE,
    SOURCES_FILE,
    DETAILS_FILE,
    SUBSCRIPTION_FILE,
    RESTRICTION_FILE,
)
LOCAL_SETTINGS = ("peer_host", "peer_port", "api_host", "api_port", "https")  # of each replica
TOKEN_SETTINGS = ("read_tokens", "write_tokens", "operator_tokens")
LOOPBACK_HOSTS = {"0.0.0.0": "127.0.0.1", "::": "::1"}  # by wildcard address
OBSOLETE_SETTINGS = ("replica_revision",)  # in a replica of 0.6.0, and in its backups
MIN_PEER_BUDGET = 5_000
DEFAULT_PEER_BUDGET = 50_000

Document = TypeVar("Document")
Port = Annotated[int, Meta(ge=0, le=65535)]
Token = Annotated[str, Meta(min_length=16, max_length=256, pattern=r"^[!-~]+\Z")]
HttpsMode = Literal["auto", "always", "never"]  # auto: HTTPS unless api_host is loopback


class SiteSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = SETTINGS_VERSION
    site_id: str
    peer_host: str = "127.0.0.1"  # listen address; the manifest has the advertised one
    peer_port: Port
    api_host: str = "127.0.0.1"
    api_port: Port
    https: HttpsMode = "auto"
    read_tokens: tuple[Token, ...]
    write_tokens: tuple[Token, ...]
    operator_tokens: tuple[Token, ...] = ()  # see _derive_operator_tokens
    named_tokens: dict[TokenName, NamedToken] = {}
    cors_origins: tuple[CorsOrigin, ...] = ()
    fallback: Literal["partial", "strict"] = "partial"
    peer_budget_bytes_per_s: Annotated[int, Meta(ge=MIN_PEER_BUDGET)] = DEFAULT_PEER_BUDGET
    retention_days: Annotated[int, Meta(ge=1)] = 400  # imported readings are never deleted
    archive_days: Annotated[int, Meta(ge=1)] = 35  # of served forecasts
    archive_max_megabytes: Annotated[int, Meta(ge=50)] = 4000  # beyond it, the oldest are deleted
    blocked_neighbors: tuple[str, ...] = ()
    approved_fingerprints: dict[str, tuple[str, ...]] = {}  # by neighbor site_id
    model: dict[str, Any] = {}  # overrides of ModelConfig fields

    @property
    def uses_https(self) -> bool:
        return self.https == "always" or (self.https == "auto" and not is_loopback(self.api_host))


class ListenSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = SETTINGS_VERSION
    peer_host: str = "127.0.0.1"
    peer_port: Port
    api_host: str = "127.0.0.1"
    api_port: Port
    https: HttpsMode = "auto"


# By the function that reads the document. Every process of a site gets each new configuration, and
# pickling a hub's manifest takes 0.1 s.
PICKLERS: defaultdict[Callable[..., Any], CachingPickler[Any]] = defaultdict(CachingPickler)
_manifest_digests = LastResultCache(compute_manifest_digest)


@dataclass(frozen=True)
class SiteConfiguration:
    """An immutable copy of a site's settings and manifest, and the peers that both allow."""

    directory: Path
    settings: SiteSettings
    manifest: Manifest  # with the detectors of the site's card
    peers: dict[str, SiteEntry]  # the only sites that may receive anything
    parameter_error: str = ""  # why `manifest` lacks an edit of the file's parameters
    # The last valid content of the files that requests read, by the function that reads it.
    documents: Mapping[Callable[[Path], Any], Any] = field(default_factory=dict)

    def __getstate__(self) -> dict[str, Any]:
        state = {each.name: getattr(self, each.name) for each in fields(self)}
        documents = {key: PICKLERS[key].encode_value(x) for key, x in self.documents.items()}
        return state | {"manifest": self.encode_manifest(), "documents": documents}

    def __setstate__(self, state: dict[str, Any]) -> None:
        manifest = PICKLERS[read_local_manifest].decode_value(state["manifest"])
        documents = {key: PICKLERS[key].decode_value(x) for key, x in state["documents"].items()}
        vars(self).update(state, manifest=manifest, documents=documents)

    def encode_manifest(self) -> bytes:
        return PICKLERS[read_local_manifest].encode_value(self.manifest)

    @property
    def site_id(self) -> str:
        return self.settings.site_id

    @cached_property
    def manifest_digest(self) -> str:
        return _manifest_digests.get_result(get_published_manifest(self.manifest))

    @property
    def identity_path(self) -> Path:
        return get_document_directory(self.directory) / IDENTITY_FILE

    @cached_property
    def detector_aliases(self) -> dict[str, str]:
        return build_aliases(self.manifest.sites[self.site_id].detectors, self.site_id)

    @cached_property
    def history_aliases(self) -> dict[str, str]:
        """Also map SITE_ID/ID to ID, since posts get qualified ids before the history does."""
        own_ids = self.manifest.sites[self.site_id].detectors
        aliases = {f"{self.site_id}/{key}": key for key in own_ids}
        known_ids = {key for site in self.manifest.sites.values() for key in site.detectors}
        return {
            key: aliases[key] for key in aliases if key not in known_ids
        } | self.detector_aliases

    @property
    def state_directory(self) -> Path:
        return self.directory / STATE_DIRECTORY

    @property
    def api_tls_files(self) -> tuple[Path, Path] | None:
        """(certificate, key), or None for plain HTTP."""
        if not self.settings.uses_https:
            return None
        return self.directory / API_CERTIFICATE_FILE, find_api_key(self.directory)

    def read_document(self, read_file: Callable[[Path], Document]) -> Document:
        """Return the result of `read_file`, or its last valid one while the file is invalid."""
        try:
            return read_file(self.directory)
        except (InputError, OSError):
            if read_file not in self.documents:
                raise
            document: Document = self.documents[read_file]
            return document

    def record_parameters(self) -> None:
        """From now on, an edit of a fixed parameter is rejected at a start too."""
        if read_recorded_parameters(self.directory) != self.manifest.parameters:
            with suppress(OSError):  # after a full disk, the next start or reload records them
                write_toml(self.directory / PARAMETERS_FILE, self.manifest.parameters)

    def require_valid_parameters(self) -> None:
        if self.parameter_error:
            raise InputError(self.parameter_error)


def get_pending_api_key_path(directory: Path, certificate: bytes) -> Path:
    return directory / PENDING_API_KEY_FILE.format(hashlib.sha256(certificate).hexdigest()[:16])


def find_api_key(directory: Path) -> Path:
    """Return the key of the API's certificate. A rotation replaces api-key.pem after it."""
    with suppress(OSError):  # loading the certificate reports it
        path = get_pending_api_key_path(directory, (directory / API_CERTIFICATE_FILE).read_bytes())
        if path.exists():
            return path
    return directory / API_KEY_FILE


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def get_api_url(settings: SiteSettings, public_host: str | None = None) -> str:
    """Return the API's base URL. A wildcard api_host becomes `public_host`, or loopback."""
    loopback_host = LOOPBACK_HOSTS.get(settings.api_host)
    host = (public_host or loopback_host) if loopback_host else settings.api_host
    return (
        f"{'https' if settings.uses_https else 'http'}://{format_address(host, settings.api_port)}"
    )


def read_settings(directory: Path, **defaults: object) -> SiteSettings:
    documents = get_document_directory(directory)
    defaults["operator_tokens"] = _derive_operator_tokens(documents)
    if documents != directory:
        defaults |= asdict(read_toml(directory / LISTEN_FILE, ListenSettings, SETTINGS_VERSION))
    path = documents / SETTINGS_FILE
    return read_toml(path, SiteSettings, SETTINGS_VERSION, OBSOLETE_SETTINGS, **defaults)


def write_listen_settings(directory: Path, settings: SiteSettings) -> None:
    fields = {name: getattr(settings, name) for name in LOCAL_SETTINGS}
    write_toml(directory / LISTEN_FILE, ListenSettings(**fields))


def _derive_operator_tokens(directory: Path) -> tuple[str, ...]:
    """Return the operator_tokens of a site.toml that lacks the key, as those of 0.3.0 do.

    Deriving the token from the private key needs no write, and every copy of the site agrees on it.
    """
    try:
        identity = (directory / IDENTITY_FILE).read_bytes()
    except FileNotFoundError:
        return ()
    except OSError as error:
        raise InputError(f"cannot read {directory / IDENTITY_FILE}: {error.strerror}") from error
    if b"PRIVATE KEY" not in identity:
        return ()
    return (hmac.new(identity, b"splitcast operator token", "sha256").hexdigest()[:32],)


def write_settings(directory: Path, settings: SiteSettings) -> None:
    """The operator may deploy the file as a symbolic link, whose later edits must still apply."""
    replace_file(directory / SETTINGS_FILE, toml.encode(settings), PRIVATE_MODE, keeps_link=True)


def replace_derived_token(directory: Path, settings: SiteSettings) -> SiteSettings:
    """Return `settings` without an operator token that follows from the present peer key."""
    derived_tokens = _derive_operator_tokens(get_document_directory(directory))
    tokens = (generate_token() if x in derived_tokens else x for x in settings.operator_tokens)
    return replace(settings, operator_tokens=tuple(tokens))


def generate_token() -> str:
    return secrets.token_hex(16)


def reset_access(settings: SiteSettings) -> SiteSettings:
    """Return `settings` with new tokens, no named token and no approved neighbor."""
    tokens = {name: (generate_token(),) for name in TOKEN_SETTINGS}
    return replace(settings, **tokens, named_tokens={}, approved_fingerprints={})


def select_peers(manifest: Manifest, settings: SiteSettings) -> dict[str, SiteEntry]:
    """Return the neighbors that are approved and not blocked, with only approved certificates."""
    peers = {}
    for neighbor_id in manifest.sites[settings.site_id].neighbors:
        neighbor = manifest.sites[neighbor_id]
        approved = settings.approved_fingerprints.get(neighbor_id, ())
        certificates = [
            pem for pem in neighbor.certificates if compute_fingerprint(pem) in approved
        ]
        if certificates and neighbor_id not in settings.blocked_neighbors:
            peers[neighbor_id] = replace(neighbor, certificates=tuple(certificates))
    return peers


def load_site_configuration(
    directory: Path, settings: SiteSettings | None = None, cache: FileCache | None = None
) -> SiteConfiguration:
    """With a `cache`, the manifest and the card are not parsed again while they are unchanged."""
    cache = cache or FileCache()
    settings = settings or read_settings(directory)
    documents = get_document_directory(directory)
    paths = documents / MANIFEST_FILE, documents / CARD_FILE
    manifest = cache.read_files(paths, read_local_manifest, documents, settings.site_id)
    recorded, parameter_error = read_recorded_parameters(directory) or manifest.parameters, ""
    try:
        validate_parameter_change(recorded, manifest.parameters)
    except InputError as error:
        parameters = restore_fixed_parameters(recorded, manifest.parameters)
        manifest, parameter_error = replace(manifest, parameters=parameters), str(error)
        if isinstance(manifest, LocalManifest):
            published = replace(manifest.published, parameters=parameters)
            manifest = replace(manifest, published=published)
    peers = select_peers(manifest, settings)
    return SiteConfiguration(directory, settings, manifest, peers, parameter_error)


def read_local_manifest(
    document_directory: Path, site_id: str, previous: Manifest | None = None
) -> Manifest:
    """Return the joined manifest with the card's detectors. `previous` saves parsing the former."""
    manifest_path, card_path = document_directory / MANIFEST_FILE, document_directory / CARD_FILE
    if not manifest_path.exists():
        raise InputError(f"{manifest_path} does not exist; run `splitcast site join` first")
    manifest = get_published_manifest(previous) if previous else read_manifest(manifest_path)
    if site_id not in manifest.sites:
        raise InputError(f"{manifest_path} does not list site {site_id!r}")
    card = read_card(card_path) if card_path.exists() else None
    return apply_own_detectors(manifest, card) if card and card.site_id == site_id else manifest


def read_recorded_parameters(directory: Path) -> RegionParameters | None:
    """Return None if the record is absent or damaged, since the site then writes it again."""
    try:
        return read_toml(directory / PARAMETERS_FILE, RegionParameters, MANIFEST_VERSION)
    except InputError:
        return None


def get_configuration_version(directory: Path) -> Hashable:
    """Return a value that changes whenever a configuration file changes."""
    versions, documents = [], get_document_directory(directory)
    for name in CONFIGURATION_FILES:
        try:
            parent = documents if name in DOCUMENT_NAMES else directory
            status = os.stat(f"{parent}/{name}")  # runs on every step, and pathlib is slower
        except OSError:
            continue
        versions.append((name, status.st_ino, status.st_ctime_ns, status.st_size))
    return tuple(versions)
