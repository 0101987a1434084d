"""Simulates the start of a process for the shared compiled functions."""

from splitcast.compiler import shared_functions


def reset_functions(monkeypatch):
    for name in ("_functions", "_unrequested_programs"):
        monkeypatch.setattr(shared_functions, name, {})
