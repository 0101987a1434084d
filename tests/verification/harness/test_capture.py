import subprocess
import sys
from pathlib import Path

import pytest

from verification.harness.commands import UNSHARE, can_create_namespaces

# The filter excludes every packet of the loopback device.
SCRIPT = """
import select, socket, subprocess
from verification.harness import capture

class LateFilterSocket(socket.socket):
    def setsockopt(self, level, option, value):
        if option == capture.SO_ATTACH_FILTER:
            socket.socket().connect_ex(("127.0.0.1", 9))
            assert select.select([self], [], [], 10)[0]
        super().setsockopt(level, option, value)

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
socket.socket = LateFilterSocket
print(len(select.select([capture.open_capture_socket()], [], [], 0)[0]))
"""


@pytest.mark.skipif(not can_create_namespaces(), reason="the packet capture needs root and nft")
def test_reset_from_before_the_filter_is_not_captured():
    command = [*UNSHARE, sys.executable, "-c", SCRIPT]
    assert subprocess.check_output(command, cwd=Path(__file__).parents[3]) == b"0\n"
