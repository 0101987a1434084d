"""The marker of tests that compile the load generator."""

import subprocess

import pytest

_PROBE_COMMAND = "echo '#include <openssl/ssl.h>' | c++ -std=c++20 -E -x c++ -"

requires_compiler = pytest.mark.skipif(
    subprocess.run(_PROBE_COMMAND, shell=True, capture_output=True).returncode != 0,
    reason="the load generator needs a C++20 compiler and the OpenSSL headers",
)
