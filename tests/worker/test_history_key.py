"""Only the code that has screened a block may load its file."""

import os
import shutil
import subprocess
import sys
from contextlib import closing

import numpy as np
import pytest

from splitcast.release import PACKAGE_DIRECTORY
from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.store import ReadingStore
from tests.support.readings import START

SCRIPT = """
import sys, time
from pathlib import Path
from splitcast import release
from splitcast.history.history import History
from splitcast.schema.region_parameters import RegionParameters
from splitcast.worker.history_builder import BuilderProcesses
from splitcast.worker.history_file import HistoryFile

directory, edited_names = Path(sys.argv[1]), sys.argv[2:]
for name in edited_names:
    time.sleep(0.05)  # a file's times lag the clock by a tick
    with (release.PACKAGE_DIRECTORY / name).open("a") as file:
        file.write("# another release")
release.pin_release()
block = History(RegionParameters(region_id="r", seed=0, created_at=0, history_days=1), ["a"])
if edited_names:
    builders = BuilderProcesses(directory, ("a",), [block])
    while builders.poll_processes():
        time.sleep(0.05)
print(HistoryFile(directory, block).load_readings(block) is not None)
if edited_names:
    HistoryFile(directory, block).save_readings(block, {})
"""


@pytest.mark.parametrize(
    ("edited_name", "is_reused"), [("history/ring.py", False), ("cli/main.py", True)]
)
def test_file_is_not_reused_if_its_code_changed_during_the_start(tmp_path, edited_name, is_reused):
    shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "splitcast")
    with closing(ReadingStore(tmp_path, 60)) as store:
        values = {"flow": np.float32([[7]])}
        store.write_block(ReadingBlock(np.array([START]), ("a",), values), imported=False)
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    command = [sys.executable, "-P", "-c", SCRIPT, tmp_path]
    is_loaded_from_builder, is_loaded_after_restart = (
        subprocess.check_output([*command, *names], env=environment) == b"True\n"
        for names in ([edited_name], [])
    )
    assert is_loaded_from_builder
    assert is_loaded_after_restart == is_reused
