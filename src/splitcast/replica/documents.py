"""The documents of a site as the keys and values of its replicated configuration.

annotation/ID                              an entry of annotations.toml
block/NEIGHBOR                             an entry of blocked_neighbors
file/NAME                                  any other document, or the registry of the replicas' keys
grant/approved_fingerprints/FINGERPRINT/NEIGHBOR
grant/named_tokens/DIGEST/NAME
grant/SCOPE_tokens/TOKEN                   with the number of older tokens as its value
setting/NAME                               any other setting that is not local
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import json

from splitcast.ingest.samples.source import read_saved_descriptions
from splitcast.region.detector_details import DETAILS_FILE, read_detector_details
from splitcast.region.documents import DOCUMENT_NAMES
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.replication.configuration import BLOCK_PREFIX, GRANT_PREFIX, Values
from splitcast.settings.annotations import (
    ANNOTATIONS_FILE,
    Annotation,
    decode_annotations,
    encode_annotations,
    read_annotations,
)
from splitcast.settings.replica_settings import REGISTRY_FILE
from splitcast.settings.routes import read_routes
from splitcast.settings.site_configuration import (
    IDENTITY_FILE,
    LOCAL_SETTINGS,
    NEXT_IDENTITY_FILE,
    ROUTES_FILE,
    SETTINGS_FILE,
    SOURCES_FILE,
    SUBSCRIPTION_FILE,
    TOKEN_SETTINGS,
    SiteSettings,
    read_settings,
)
from splitcast.settings.subscription import read_subscription
from splitcast.system.files import PRIVATE_MODE
from splitcast.transport.identity import TlsIdentity

CACHED_NAMES = (*DOCUMENT_NAMES, REGISTRY_FILE)
REQUIRED_FILES = (SETTINGS_FILE, MANIFEST_FILE, IDENTITY_FILE, CARD_FILE)
ANNOTATION_PREFIX, FILE_PREFIX, SETTING_PREFIX = "annotation/", "file/", "setting/"

Value = TypeVar("Value")

_VALIDATORS: dict[str, Callable[[Path], object]] = {  # each gets the directory
    MANIFEST_FILE: lambda directory: read_manifest(directory / MANIFEST_FILE),
    IDENTITY_FILE: lambda directory: TlsIdentity(directory / IDENTITY_FILE, {}),
    NEXT_IDENTITY_FILE: lambda directory: TlsIdentity(directory / NEXT_IDENTITY_FILE, {}),
    CARD_FILE: lambda directory: read_card(directory / CARD_FILE),
    ROUTES_FILE: read_routes,
    SOURCES_FILE: read_saved_descriptions,
    DETAILS_FILE: read_detector_details,
    SUBSCRIPTION_FILE: read_subscription,
}


def group_by_file(values: dict[str, Value]) -> dict[str, dict[str, Value]]:
    groups: dict[str, dict[str, Value]] = {}
    for key, value in values.items():
        groups.setdefault(get_file_name(key), {})[key] = value
    return groups


def get_file_name(key: str) -> str:
    if key.startswith(FILE_PREFIX):
        return key.removeprefix(FILE_PREFIX)
    return ANNOTATIONS_FILE if key.startswith(ANNOTATION_PREFIX) else SETTINGS_FILE


def read_all_values(directory: Path) -> Values:
    return {
        key: value for name in CACHED_NAMES for key, value in read_values(directory, name).items()
    }


def write_files(directory: Path, values: Values, local_settings: SiteSettings) -> None:
    """Write the documents as a site without replicas has them."""
    for name, group in group_by_file(values).items():
        if name in CACHED_NAMES:
            (directory / name).touch(PRIVATE_MODE)
            (directory / name).write_bytes(encode_file(name, group, local_settings))


def read_values(directory: Path, name: str) -> Values:
    """Raise InputError if the file is invalid. An absent one has no values."""
    if not (directory / name).is_file():
        return {}
    if name == SETTINGS_FILE:
        return split_settings(read_settings(directory, peer_port=0, api_port=0))  # a cache has none
    if name == ANNOTATIONS_FILE:
        return _split_annotations(read_annotations(directory))
    content = (directory / name).read_bytes()
    if validate_file := _VALIDATORS.get(name):
        validate_file(directory)
    return decode_file(name, content)


def decode_file(name: str, content: bytes) -> Values:
    """Return the values of the document `name`, which must not be site.toml."""
    if name == ANNOTATIONS_FILE:
        return _split_annotations(decode_annotations(content))
    return {FILE_PREFIX + name: content}


def encode_file(name: str, values: Values, local_settings: SiteSettings | None = None) -> bytes:
    """`values` are those of this file. Without `local_settings`, site.toml has no addresses."""
    if name == SETTINGS_FILE:
        fields = _join_fields(values, local_settings)
        order = SiteSettings.__struct_fields__
        return msgspec.toml.encode({key: fields[key] for key in order if key in fields})
    if name == ANNOTATIONS_FILE:
        return encode_annotations([json.decode(each, type=Annotation) for each in values.values()])
    return values.get(FILE_PREFIX + name, b"")


def split_settings(settings: SiteSettings) -> Values:
    fields: dict[str, Any] = msgspec.to_builtins(settings)
    items: dict[str, object] = {BLOCK_PREFIX + key: True for key in fields.pop("blocked_neighbors")}
    for name in TOKEN_SETTINGS:
        tokens = reversed(fields.pop(name))
        items |= {f"{GRANT_PREFIX}{name}/{token}": rank for rank, token in enumerate(tokens)}
    for name, token in fields.pop("named_tokens").items():
        items[f"{GRANT_PREFIX}named_tokens/{token['sha256']}/{name}"] = token
    for neighbor_id, fingerprints in fields.pop("approved_fingerprints").items():
        for fingerprint in fingerprints:
            items[f"{GRANT_PREFIX}approved_fingerprints/{fingerprint}/{neighbor_id}"] = True
    items |= {SETTING_PREFIX + key: fields[key] for key in fields.keys() - LOCAL_SETTINGS}
    return {key: json.encode(value, order="sorted") for key, value in items.items()}


def join_settings(values: Values, local_settings: SiteSettings) -> SiteSettings:
    return msgspec.convert(_join_fields(values, local_settings), SiteSettings)


def _join_fields(values: Values, local_settings: SiteSettings | None) -> dict[str, Any]:
    def select_items(prefix: str) -> dict[str, Any]:
        keys = sorted(key for key in values if key.startswith(prefix))
        return {key.removeprefix(prefix): json.decode(values[key]) for key in keys}

    fields = select_items(SETTING_PREFIX)
    fields |= {name: getattr(local_settings, name) for name in LOCAL_SETTINGS if local_settings}
    fields["blocked_neighbors"] = list(select_items(BLOCK_PREFIX))
    for name in TOKEN_SETTINGS:
        ranks = select_items(f"{GRANT_PREFIX}{name}/")
        fields[name] = sorted(ranks, key=ranks.__getitem__, reverse=True)
    tokens = select_items(f"{GRANT_PREFIX}named_tokens/")
    fields["named_tokens"] = {key.partition("/")[2]: token for key, token in tokens.items()}
    approved = fields["approved_fingerprints"] = {}
    for key in select_items(f"{GRANT_PREFIX}approved_fingerprints/"):
        fingerprint, _, neighbor_id = key.partition("/")
        approved.setdefault(neighbor_id, []).append(fingerprint)
    return fields


def is_token_key(key: str) -> bool:
    return key.startswith(tuple(f"{GRANT_PREFIX}{name}/" for name in TOKEN_SETTINGS))


def describe_key(key: str) -> str:
    """The result has no secret, apart from the last 4 characters of a token."""
    kind, _, rest = key.partition("/")
    if key.startswith(GRANT_PREFIX):
        setting, _, rest = rest.partition("/")
        return (
            f"{setting} ...{rest[-4:]}"
            if is_token_key(key)
            else f"{setting} {rest.partition('/')[2]}"
        )
    return f"{kind} {rest}"


def _split_annotations(annotations: tuple[Annotation, ...]) -> Values:
    values: Values = {}
    for item in annotations:
        key = ANNOTATION_PREFIX + item.id
        while key in values:  # an entry that was copied by hand applies too
            key += "+"
        values[key] = json.encode(item)
    return values
