"""Keeps the programs of a site's shared functions for its next worker, which saves their traces."""

import os
import time
from contextlib import suppress
from functools import cache
from pathlib import Path

import numpy as np
import xxhash

from splitcast.compiler import cache_files
from splitcast.compiler.loops import list_supported_targets
from splitcast.compiler.shared_functions import count_programs, export_programs, import_programs
from splitcast.release import (
    PACKAGE_DIRECTORY,
    changed_paths,
    list_package_files,
    read_package_file,
)

FILE_PREFIX = "programs-"
MAX_FILE_AGE_S = 30 * 86_400  # since its last write. Its site may no longer exist.


class ProgramCache:
    """One file in the user's cache. If it is unusable, the functions are traced again."""

    def __init__(self, site_directory: Path) -> None:
        """Import the programs that the file has."""
        path = os.fsencode(site_directory.absolute())
        self._name = FILE_PREFIX + xxhash.xxh3_128_hexdigest(path)
        with suppress(OSError), cache_files.open_cache_file(self._name) as file:
            if content := cache_files.read_content(file, compute_program_key()):
                import_programs(content)
        self._saved_count = count_programs()

    def save_new_programs(self) -> None:
        if (program_count := count_programs()) == self._saved_count:
            return
        self._saved_count = program_count
        with suppress(OSError):
            for path in cache_files.get_cache_directory().glob(f"{FILE_PREFIX}*"):
                if path.lstat().st_mtime < time.time() - MAX_FILE_AGE_S:
                    path.unlink()
        with suppress(OSError), cache_files.open_cache_file(self._name) as file:
            cache_files.write_content(file, compute_program_key(), export_programs())


@cache
def compute_program_key() -> bytes:
    """Return a digest of NumPy's version, the processor, and every file of the release."""
    if changed_paths:  # the traced code is of no one release, so no other process may use it
        return os.urandom(16)
    digest = xxhash.xxh3_128(repr((np.__version__, list_supported_targets()[0])).encode())
    for path in sorted(list_package_files(PACKAGE_DIRECTORY)):
        digest.update(read_package_file(path))
    return digest.digest()
