import os
from pathlib import Path

import numpy as np
import pytest

from splitcast.compiler import program_cache, shared_functions
from splitcast.compiler.program_cache import ProgramCache
from splitcast.compiler.shared_functions import compile_function, count_programs
from tests.support.programs import reset_functions

SITE_DIRECTORY = Path("/sites/north")


def double_values(values):
    return [2 * values]


def start_worker():
    """Return the number of imported programs, after a run and a save."""
    shared_functions._functions.clear()
    cache, imported_count = ProgramCache(SITE_DIRECTORY), count_programs()
    assert compile_function(double_values).run(np.float32([1, 2]))[0].tolist() == [2, 4]
    cache.save_new_programs()
    return imported_count


@pytest.fixture
def cache_path(tmp_path, monkeypatch):
    reset_functions(monkeypatch)
    compile_function(double_values).run(np.float32([1]))  # with the machine code of the real cache
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    assert [start_worker(), start_worker()] == [0, 1]
    (path,) = tmp_path.glob("splitcast/programs-*")
    return path


@pytest.mark.parametrize("fault", ["truncation", "changed_byte", "other_release"])
def test_an_invalid_file_is_ignored_and_replaced(cache_path, monkeypatch, fault):
    content = cache_path.read_bytes()
    if fault == "other_release":
        monkeypatch.setattr(program_cache, "compute_program_key", lambda: b"other")
    else:
        cache_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]) * (fault == "changed_byte"))
    assert [start_worker(), start_worker()] == [0, 1]


def test_a_file_that_another_user_can_write_is_not_used(cache_path):
    cache_path.chmod(0o666)
    assert [start_worker(), start_worker()] == [0, 0]


def test_a_save_deletes_only_old_programs(cache_path):
    old_path, code_path, new_path = map(
        cache_path.with_name, ["programs-0", "loops-0", "programs-1"]
    )
    for path in (old_path, code_path, new_path):
        path.touch()
    for path in (old_path, code_path):
        os.utime(path, (0, 0))
    cache_path.unlink()
    start_worker()
    assert {*cache_path.parent.iterdir()} == {cache_path, code_path, new_path}
