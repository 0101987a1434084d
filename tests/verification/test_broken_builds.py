import pytest

from verification.broken_builds import SOURCE_DIRECTORY, read_builds

BUILDS = read_builds()


@pytest.mark.parametrize("name", BUILDS)
def test_edits_match_the_source(name):
    for edit in BUILDS[name].edits:
        assert (SOURCE_DIRECTORY / "splitcast" / edit.path).read_text().count(edit.old) == 1
