"""Keeps the configuration files equal on all replicas, whichever replica's copy is edited.

Each replica records a digest of every file as it last matched the log. A file that differs from its
digest was edited here, and is proposed. Any other difference is an edit elsewhere, and is copied.
"""

import logging
import os
import threading
from collections.abc import Callable
from pathlib import Path

import msgspec
import xxhash
from msgspec.structs import replace

from splitcast.region.files import PRIVATE_MODE, replace_file
from splitcast.region.replica_settings import DIGEST_FILE
from splitcast.region.site_configuration import (
    API_CERTIFICATE_FILE,
    API_KEY_FILE,
    CONFIGURATION_FILES,
    REPLICA_FILE,
    SETTINGS_FILE,
    SiteSettings,
    load_site_configuration,
    read_settings,
    write_settings,
)
from splitcast.storage.replica_log import SharedFile

LOCAL_FILES = (API_CERTIFICATE_FILE, API_KEY_FILE, REPLICA_FILE)
LOCAL_SETTINGS = {"peer_host": "", "peer_port": 0, "api_host": "", "api_port": 0, "https": "auto"}

logger = logging.getLogger(__name__)


def list_shared_files(directory: Path) -> list[str]:
    """Return the configuration files, and the TOML files such as source descriptions."""
    return sorted(
        name
        for name in os.listdir(directory)
        if (name in CONFIGURATION_FILES or name.endswith(".toml"))
        and not (name in LOCAL_FILES or name.startswith("."))
    )


def record_digests(directory: Path) -> None:
    """Mark the files of a new replica as unedited."""
    names = list_shared_files(directory)
    digests = {name: _compute_digest(_read_content(directory, name)) for name in names}
    replace_file(directory / DIGEST_FILE, msgspec.json.encode(digests), PRIVATE_MODE)


class SharedFiles:
    def __init__(
        self,
        directory: Path,
        get_files: Callable[[], dict[str, SharedFile]],
        commit_file: Callable[[str, int, bytes], bool],
    ) -> None:
        """`commit_file(name, expected_version, content)` returns once `get_files` shows it."""
        self._directory = directory
        self._get_files = get_files
        self._commit_file = commit_file
        self._lock = threading.RLock()
        self._synchronized: tuple[list[int], dict[str, SharedFile]] | None = None

    def synchronize_files(self, is_trainer: bool) -> bool:
        """Return whether a file changed. The replica must have applied the log."""
        with self._lock:
            names = list_shared_files(self._directory)
            change_times = [os.stat(f"{self._directory}/{name}").st_ctime_ns for name in names]
            state = change_times, self._get_files()
            if state == self._synchronized:
                return False
            path = self._directory / DIGEST_FILE
            stored = msgspec.json.decode(path.read_bytes()) if path.exists() else {}
            digests = dict(stored)
            try:
                for name in sorted({*names, *state[1]}):
                    self._synchronize_file(name, digests, is_trainer)
            finally:
                if digests != stored:
                    replace_file(path, msgspec.json.encode(digests), PRIVATE_MODE)
            self._synchronized = state if state[1] else None
            return digests != stored

    def update_file(self, name: str, transform: Callable[[bytes], bytes]) -> None:
        """Return once a majority has the new content. `transform` may be called again."""
        with self._lock:
            while True:
                shared = self._get_files().get(name)
                content = shared.content if shared else _read_content(self._directory, name)
                if self._commit_file(name, shared.version if shared else 0, transform(content)):
                    break
            self.synchronize_files(is_trainer=False)

    def _synchronize_file(self, name: str, digests: dict[str, str], is_trainer: bool) -> None:
        content, shared = _read_content(self._directory, name), self._get_files().get(name)
        digest = _compute_digest(content)
        is_edited = bool(content and digests) and digest != digests.get(name)
        if shared is None:  # the trainer's file, or an edited one, becomes the first version
            is_proposed = bool(content) and (is_trainer or is_edited)
        else:
            is_proposed = is_edited and _compute_digest(shared.content) == digests.get(name)
        if is_proposed:
            load_site_configuration(self._directory)
            self._commit_file(name, shared.version if shared else 0, content)
            shared = self._get_files().get(name)
        if shared is None:
            return
        if shared.content != content:
            if is_edited:
                rejected_path = self._directory / f"{name}.rejected"
                replace_file(rejected_path, (self._directory / name).read_bytes(), PRIVATE_MODE)
                logger.error(
                    "another replica's edit came first", extra={"path": str(rejected_path)}
                )
            _write_content(self._directory, name, shared.content)
        digests[name] = _compute_digest(shared.content)


def _compute_digest(content: bytes) -> str:
    return xxhash.xxh3_128_hexdigest(content)


def _read_content(directory: Path, name: str) -> bytes:
    if name == SETTINGS_FILE:
        return msgspec.json.encode(
            replace(read_settings(directory), **LOCAL_SETTINGS), order="sorted"
        )
    return (directory / name).read_bytes() if (directory / name).exists() else b""


def _write_content(directory: Path, name: str, content: bytes) -> None:
    if name != SETTINGS_FILE:
        replace_file(directory / name, content, PRIVATE_MODE)
        return
    local, shared = read_settings(directory), msgspec.json.decode(content, type=SiteSettings)
    write_settings(
        directory, replace(shared, **{key: getattr(local, key) for key in LOCAL_SETTINGS})
    )
