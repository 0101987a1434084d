"""Loads the support module of the pulls scripts, whose conventions apply."""

import importlib.util
import sys
from pathlib import Path

_spec = importlib.util.spec_from_file_location(
    "pulls_support", Path(__file__).parent.parent / "pulls/support.py"
)
pulls = importlib.util.module_from_spec(_spec)
_spec.loader.exec_module(pulls)
base = pulls.base


def run_selected_cases(*cases):
    """Run the cases that the arguments name, or all of them."""
    base.run_cases(*([case for case in cases if case.__name__ in sys.argv] or cases))
