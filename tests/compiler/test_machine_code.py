import fcntl
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from splitcast.compiler import machine_code
from splitcast.compiler.loops import list_supported_targets
from splitcast.compiler.machine_code import read_machine_code
from splitcast.errors import SplitcastError

TARGET = list_supported_targets()[0]
OTHER_TARGET = TARGET._replace(features="")


@pytest.fixture
def generated(monkeypatch, tmp_path):
    """Each result of the generator, which is replaced by a fast one."""
    results = []

    def generate_code(script, request):
        results.append(b"code %d" % len(results))
        return results[-1]

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(machine_code, "_generate_code", generate_code)
    return results


def test_sites_that_start_together_generate_the_code_once_per_processor(generated):
    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(read_machine_code, [TARGET] * 32)) == {b"code 0"}
    assert read_machine_code(OTHER_TARGET) == b"code 1"
    assert read_machine_code(TARGET) == b"code 0"


@pytest.mark.parametrize("is_written", [False, True])
def test_paused_site_that_holds_the_lock_stalls_no_other(
    generated, tmp_path, monkeypatch, is_written
):
    read_machine_code(TARGET)
    [path] = tmp_path.glob("splitcast/*")
    monkeypatch.setattr(machine_code, "LOCK_TIMEOUT_S", 3600 if is_written else 0.1)
    with path.open("rb" if is_written else "wb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert read_machine_code(TARGET) == (b"code 0" if is_written else b"code 1")


@pytest.mark.parametrize(
    "change", [lambda x: x[:-1], lambda x: x + b"\0", lambda x: x[:-1] + b"7", lambda x: b""]
)
def test_damaged_file_is_replaced(generated, tmp_path, change):
    read_machine_code(TARGET)
    [path] = tmp_path.glob("splitcast/*")
    path.write_bytes(change(path.read_bytes()))
    assert [read_machine_code(TARGET) for _ in range(2)] == [b"code 1"] * 2


def test_file_for_another_processor_is_not_used_under_this_one_s_name(generated, tmp_path):
    read_machine_code(TARGET)
    [path] = tmp_path.glob("splitcast/*")
    read_machine_code(OTHER_TARGET)
    [other_path] = set(tmp_path.glob("splitcast/*")) - {path}
    other_path.replace(path)
    assert read_machine_code(TARGET) == b"code 2"


@pytest.mark.parametrize("fault", ["mode", "owner", "symbolic link", "hard link"])
def test_file_that_another_user_may_control_is_neither_used_nor_written(
    generated, tmp_path, monkeypatch, fault
):
    read_machine_code(TARGET)
    [path] = tmp_path.glob("splitcast/*")
    content, other_id = path.read_bytes(), os.geteuid() + 1
    if fault == "mode":
        path.chmod(0o620)
    elif fault == "owner":
        monkeypatch.setattr(os, "geteuid", lambda: other_id)
    else:
        link = os.symlink if fault == "symbolic link" else os.link
        link(path.rename(tmp_path / "other"), path)
    assert read_machine_code(TARGET) == b"code 1"
    assert path.read_bytes() == content


def run_product_in_new_process(**environment):
    """Return the last two words of its output: the product's sum, and whether LLVM was loaded."""
    script = """
import numpy as np
from splitcast.compiler.executor import CompiledFunction
print(CompiledFunction(lambda x: [x @ x]).run(np.ones((3, 3), np.float32))[0].sum())
print("libllvmlite" in open("/proc/self/maps").read())
"""
    command = [sys.executable, "-c", script]
    return subprocess.check_output(command, env=os.environ | environment, text=True).split()[-2:]


def test_process_without_a_cache_or_a_c_compiler_runs_the_code_and_never_loads_llvm(tmp_path):
    (tmp_path / "file").touch()
    output = run_product_in_new_process(XDG_CACHE_HOME=str(tmp_path / "file"), PATH="")
    assert output == ["27.0", "False"]


def test_output_of_the_interpreter_s_startup_is_not_taken_for_code(tmp_path):
    (tmp_path / "sitecustomize.py").write_text("print('agent loaded', flush=True)")
    output = run_product_in_new_process(XDG_CACHE_HOME=str(tmp_path), PYTHONPATH=str(tmp_path))
    assert output == ["27.0", "False"]


def test_broken_llvmlite_gives_an_error_with_its_cause_and_remedy(tmp_path, monkeypatch):
    (tmp_path / "llvmlite.py").write_text("raise OSError('cannot load the library')")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    with pytest.raises(SplitcastError, match=r"cannot load the library.*llvmlite is installed"):
        read_machine_code(TARGET)
