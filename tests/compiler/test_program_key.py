import os
import shutil
import subprocess
import sys

from splitcast.release import PACKAGE_DIRECTORY

SCRIPT = """
import sys, time
from splitcast import release
from splitcast.compiler.program_cache import compute_program_key
if sys.argv[1] == "edit":
    time.sleep(0.05)  # a file's times lag the clock by a tick
    with (release.PACKAGE_DIRECTORY / "compiler/plan.py").open("a") as file:
        file.write("# another release")
release.pin_release()
print(compute_program_key().hex())
"""


def test_programs_of_a_release_that_changed_during_the_start_are_never_reused(tmp_path):
    ignore = shutil.ignore_patterns("__pycache__")
    shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "splitcast", ignore=ignore)
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    during, after, again = (
        subprocess.check_output([sys.executable, "-P", "-c", SCRIPT, action], env=environment)
        for action in ("edit", "none", "none")
    )
    assert during != after == again


EARLY_EDIT_SCRIPT = """
import time
from pathlib import Path
from splitcast.compiler import loops
with Path(loops.__file__).open("a") as file:
    file.write("# another release")
time.sleep(0.05)
from splitcast import release
release.pin_release()
print(*(path.name for path in release.changed_paths))
"""


def test_change_before_the_import_of_the_release_module_is_noticed(tmp_path):
    ignore = shutil.ignore_patterns("__pycache__")
    shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "splitcast", ignore=ignore)
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    command = [sys.executable, "-P", "-c", EARLY_EDIT_SCRIPT]
    assert "loops.py" in subprocess.check_output(command, env=environment, text=True).split()
