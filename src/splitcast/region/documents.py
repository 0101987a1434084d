"""The documents of a site: the files that all of its replicas share, and where they are read.

A site without replicas has them in its directory. A replica has them in its log, and reads them
from a cache that only splitcast writes.
"""

import os
from pathlib import Path

DOCUMENT_NAMES = (  # in the order of their writing: an approval precedes the manifest that needs it
    "site.toml",
    "annotations.toml",
    "card.toml",
    "detectors.toml",
    "identity-next.pem",
    "identity.pem",
    "region.toml",
    "membership.toml",
    "routes.toml",
    "sources.toml",
)
PUBLIC_NAMES = ("card.toml", "region.toml")
CACHE_DIRECTORY = ".shared"
CACHE_VERSION_FILE = ".shared-version.json"  # written after the cache, which it puts in use


def has_document_cache(directory: Path) -> bool:
    return os.path.exists(f"{directory}/{CACHE_VERSION_FILE}")  # pathlib is slower


def get_document_directory(directory: Path) -> Path:
    """Return the directory from which the site in `directory` reads its documents."""
    return directory / CACHE_DIRECTORY if has_document_cache(directory) else directory
