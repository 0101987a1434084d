import subprocess
import sys

import pytest

from verification.broken_builds import SOURCE_DIRECTORY, read_builds

BUILDS = read_builds()


@pytest.mark.parametrize("name", BUILDS)
def test_edits_match_the_source(name):
    for edit in BUILDS[name].edits:
        assert (SOURCE_DIRECTORY / "splitcast" / edit.path).read_text().count(edit.old) == 1


def test_edits_use_no_undefined_name(tmp_path):
    for name, build in BUILDS.items():
        for edit in build.edits:
            path = tmp_path / name / edit.path
            path.parent.mkdir(parents=True, exist_ok=True)
            source_path = path if path.exists() else SOURCE_DIRECTORY / "splitcast" / edit.path
            path.write_text(source_path.read_text().replace(edit.old, edit.new))
    options = ["--isolated", "--no-cache", "--select", "F821"]
    subprocess.run([sys.executable, "-m", "ruff", "check", *options, tmp_path], check=True)
