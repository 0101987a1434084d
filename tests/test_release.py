import shutil
import subprocess
import sys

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
