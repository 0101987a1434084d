import subprocess
import sys

import pytest

SCRIPT = """
import gc, sys
from splitcast.cli.main import import_command
import_command(sys.argv[1])
assert gc.isenabled()
print(*sys.modules)
"""
OPTIONAL_MODULES = {"cryptography", "holidays", "matplotlib", "prometheus_client", "rich"}


@pytest.mark.parametrize(
    ("target", "unused_modules"),
    [("run:run_site", {"psutil"}), ("cluster:start_cluster", {"asyncio", "lmdb", "numpy"})],
)
def test_restart_imports_no_large_unused_module(target, unused_modules):
    modules = subprocess.check_output([sys.executable, "-c", SCRIPT, target], text=True).split()
    assert (OPTIONAL_MODULES | unused_modules).isdisjoint(modules)
