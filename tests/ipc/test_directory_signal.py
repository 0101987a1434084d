import subprocess
import sys

SCRIPT = """
import pathlib, signal, sys, threading, time
from splitcast.ipc.reconfiguration import watch_directory

signal.signal(signal.SIGIO, lambda *_: None)
threading.Thread(target=time.sleep, args=(60,), daemon=True).start()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])  # like a thread that is still stopped
with watch_directory(directory := pathlib.Path(sys.argv[1])):
    (directory / "site.toml").touch()
    time.sleep(0.3)
    print(signal.SIGIO in signal.sigpending())
"""


def test_no_other_thread_takes_the_signal_of_a_change(tmp_path):
    output = subprocess.check_output([sys.executable, "-c", SCRIPT, tmp_path], text=True)
    assert output == "True\n"
