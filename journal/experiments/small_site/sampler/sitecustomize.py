"""Samples the stacks of each worker and server, and writes them to PROFILE_DIRECTORY at its end.

Build the library first, and put this directory on the PYTHONPATH of `compare_threads.py`:

    gcc -O2 -shared -fPIC $(python3-config --includes) sampler.c -o sampler.so
"""

import ctypes
import gc
import os
import pickle
import sys
import types
from pathlib import Path

PERIOD_NS = 250_000


def install_sampler():
    from splitcast.site import server_main, worker_main
    from splitcast.worker.worker import Worker

    library = ctypes.CDLL(str(Path(__file__).with_name("sampler.so")))
    open_channel, run_steps = worker_main._open_channel, Worker.run_steps

    def open_sampled_channel(descriptor):
        assert library.start_sampling(ctypes.c_long(PERIOD_NS)) >= 0
        return open_channel(descriptor)

    def run_sampled_steps(worker):
        run_steps(worker)
        write_samples("")

    serve_site = server_main._serve_site

    async def serve_sampled_site(*arguments):
        assert library.start_sampling(ctypes.c_long(PERIOD_NS)) >= 0
        await serve_site(*arguments)
        write_samples("server")

    server_main._serve_site = serve_sampled_site

    def write_samples(prefix):
        end = min(ctypes.c_long.in_dll(library, "sample_end").value, 1 << 22)
        words = bytes((ctypes.c_long * end).in_dll(library, "samples"))
        data = words, codes, Path("/proc/self/maps").read_text()
        Path(os.environ["PROFILE_DIRECTORY"], f"{prefix}{os.getpid()}").write_bytes(
            pickle.dumps(data)
        )

    def add_code(code):
        lines = list(code.co_lines())
        codes[id(code)] = Path(code.co_filename).stem, code.co_qualname, lines
        for item in code.co_consts:
            if isinstance(item, types.CodeType):
                add_code(item)

    from splitcast.cli.main import SITE_COMMANDS, import_command

    import_command(SITE_COMMANDS["run"])
    codes = {}
    gc.unfreeze()
    for item in gc.get_objects():
        if isinstance(item, types.FunctionType):
            add_code(item.__code__)
    Path(os.environ["PROFILE_DIRECTORY"], "codes").write_bytes(pickle.dumps(codes))
    codes = None
    gc.freeze()
    worker_main._open_channel, Worker.run_steps = open_sampled_channel, run_sampled_steps


if "splitcast.cli.launcher" in sys.orig_argv:
    install_sampler()
