"""Each open bug has a row in docs/known-issues.md, a note in journal/bugs, and a strict xfail."""

import re
from pathlib import Path

ROOT = Path(__file__).parent.parent
LISTED_IDS = re.findall(
    r"(?m)^\| ([A-Z]{2}\d+[a-z]?) \|", (ROOT / "docs/known-issues.md").read_text()
)


def test_listed_bugs_are_those_with_an_open_note():
    open_ids = [
        path.name.split("-")[1]
        for path in (ROOT / "journal/bugs").glob("bug-*.md")
        if re.search(r"(?m)^State: (open.*|partly fixed)$", path.read_text())
    ]
    assert sorted(open_ids) == sorted(map(str.lower, LISTED_IDS))


def test_listed_bugs_are_those_with_a_strict_expected_failure():
    marks = [
        arguments
        for path in (ROOT / "tests").rglob("*.py")
        for arguments in re.findall(r'(?s)mark\.xfail\((.*?reason="[^:"]*)', path.read_text())
    ]
    assert [arguments for arguments in marks if "strict=True" not in arguments] == []
    assert {arguments.rpartition('"')[2] for arguments in marks} == set(LISTED_IDS)


def test_readme_has_one_line_for_each_listed_bug():
    assert re.findall(r"(?m)^  - ([A-Z]{2}\d+): ", (ROOT / "README.md").read_text()) == LISTED_IDS
