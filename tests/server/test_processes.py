"""A server forks only while it has one thread, and its child keeps only what it was given."""

import json
import subprocess
import sys

import pytest

SERVER = """
import asyncio, json, os, signal, socket, sys, threading
import uvloop
from splitcast.release import pin_release
from splitcast.server import processes

is_fork = False

def report_state(descriptor, private_socket):
    links = [f"/proc/self/fd/{name}" for name in os.listdir("/proc/self/fd")]
    state = {
        "is_fork": is_fork,
        "has_private_socket": private_socket in map(os.readlink, filter(os.path.exists, links)),
        "has_default_sigterm": signal.getsignal(signal.SIGTERM) == signal.SIG_DFL,
        "ignores_sigint": signal.getsignal(signal.SIGINT) == signal.SIG_IGN,
        "blocked": [x.name for x in signal.pthread_sigmask(signal.SIG_BLOCK, [])],
    }
    os.write(descriptor, json.dumps(state).encode())

async def run_server(has_thread):
    global is_fork
    is_fork = True
    pin_release()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, print)
    await asyncio.to_thread(int)  # leaves an idle thread of the default pool
    if has_thread:
        threading.Thread(target=threading.Event().wait, daemon=True).start()
    else:
        processes.MAX_THREAD_POLL_COUNT = 3000  # that thread needs a CPU to end
    own_end, child_end = socket.socketpair()
    arguments = child_end.fileno(), os.readlink(f"/proc/self/fd/{own_end.fileno()}")
    pid = await processes.start_process(report_state, arguments, [child_end.fileno()])
    assert os.waitpid(pid, 0)[1] == 0
    print(own_end.recv(1000).decode())
"""


@pytest.mark.parametrize("has_thread", [False, True])
def test_child_is_a_fork_only_without_threads_and_has_its_own_signals(tmp_path, has_thread):
    (tmp_path / "server.py").write_text(SERVER)
    script = f"import server; server.uvloop.run(server.run_server({has_thread}))"
    command = ["env", f"PYTHONPATH={tmp_path}", sys.executable, "-c", script]
    assert json.loads(subprocess.check_output(command)) == {
        "is_fork": not has_thread,
        "has_private_socket": False,
        "has_default_sigterm": True,
        "ignores_sigint": True,
        "blocked": ["SIGIO"],
    }
