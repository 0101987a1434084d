import shutil
import subprocess
import sys

import pytest

from splitcast.release import PACKAGE_DIRECTORY

SCRIPT = """
import shutil
from splitcast.release import PACKAGE_DIRECTORY, pin_release

assert PACKAGE_DIRECTORY.parent.name == "installed"
pin_release()
shutil.rmtree(PACKAGE_DIRECTORY)

import splitcast.replica.replica
from splitcast.model.parameters import SHIPPED_WEIGHTS, load_pretrained_weights

print(*(len(load_pretrained_weights(name)) > 0 for name in SHIPPED_WEIGHTS))
"""


def test_pinned_release_supplies_subpackages_and_all_shipped_weights(tmp_path):
    shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "installed/splitcast")
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], cwd=tmp_path / "installed")
    assert output.split() == [b"True", b"True"]


# Opening a FIFO keeps the child before its `exec` for 3 s, as a SIGSTOP at that moment would.
BLOCKED_CHILD_PROGRAM = """
import os, subprocess, sys, time
from splitcast import release
os.mkfifo(path := sys.argv[1])
posix_spawn, action = os.posix_spawn, (os.POSIX_SPAWN_OPEN, 9, path, os.O_RDONLY, 0)
os.posix_spawn = lambda *x, file_actions, **_: posix_spawn(*x, file_actions=[action, *file_actions])
release.pin_release()
start_time = time.monotonic()
opener = subprocess.Popen(["sh", "-c", f"sleep 3; exec 3<>{path}; exec sleep 60"])
os.kill(release.spawn_module("this", [], []), 9)
print(time.monotonic() - start_time < 3)
opener.kill()
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WK14: posix_spawn waits for exec")
def test_child_that_is_stopped_before_its_exec_does_not_block_its_parent(tmp_path):
    command = sys.executable, "-c", BLOCKED_CHILD_PROGRAM, tmp_path / "fifo"
    assert subprocess.check_output(command, text=True) == "True\n"
