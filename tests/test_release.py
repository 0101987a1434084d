import fcntl
import re
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from subprocess import PIPE

import psutil

from splitcast.release import PACKAGE_DIRECTORY
from tests.support.cluster import wait_until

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


SPAWNING_PROGRAM = """
import os, signal, sys
from splitcast import release
if (older_pid := os.fork()) == 0:
    signal.raise_signal(signal.SIGSTOP)
    os._exit(0)
os.waitid(os.P_PID, older_pid, os.WSTOPPED | os.WNOWAIT)
release.pin_release()
sys.executable = sys.argv[1]
print(os.waitpid(release.spawn_module("this", [], []), 0)[1], os.waitpid(older_pid, os.WNOHANG)[0])
os.kill(older_pid, signal.SIGKILL)
"""


def test_child_that_is_stopped_before_its_exec_does_not_block_its_parent(tmp_path):
    """A lease on its program keeps the child before its `exec`. An older child stays stopped."""
    (path := tmp_path / "program").write_text("#!/bin/sh\n")
    path.chmod(0o700)
    with path.open() as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # which is ignored, unlike SIGIO
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        parent = psutil.Popen([sys.executable, "-c", SPAWNING_PROGRAM, path], stdout=PIPE)
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        children = parent.children()
        [child] = (x for x in children if x.status() != psutil.STATUS_STOPPED)
        child.suspend()
        # A signal that is still pending at the lease's end would stop it after its `exec`.
        status_path = Path(f"/proc/{child.pid}/status")
        wait_until(lambda: re.search(r"ShdPnd:\s+0+\n", status_path.read_text()))
    try:
        assert parent.communicate(timeout=10)[0] == b"0 0\n"
    finally:
        for process in (*children, parent):
            with suppress(psutil.NoSuchProcess):
                process.kill()
