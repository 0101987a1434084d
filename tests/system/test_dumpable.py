import subprocess
import sys

PROGRAM = """
import ctypes
from splitcast.system.tuning import configure_process
PR_GET_DUMPABLE, PR_SET_DUMPABLE, prctl = 3, 4, ctypes.CDLL(None).prctl
prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)  # as the kernel does for an interpreter with a file capability
configure_process()
print(prctl(PR_GET_DUMPABLE, 0, 0, 0, 0))
"""


def test_descriptors_of_a_process_with_a_file_capability_stay_open_to_its_children():
    assert subprocess.check_output([sys.executable, "-c", PROGRAM], text=True) == "1\n"
