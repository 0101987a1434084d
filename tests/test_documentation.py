"""The manual's links, commands and options exist."""

import re
from pathlib import Path

import pytest

from splitcast.cli import main

ROOT = Path(__file__).parent.parent
PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", *sorted((ROOT / "docs").glob("*.md"))]
COMMANDS = main.ROOT_COMMANDS | {
    f"{group} {name}": target
    for group, targets in [
        ("region", main.REGION_COMMANDS),
        ("cluster", main.CLUSTER_COMMANDS),
        ("replica", main.REPLICA_COMMANDS),
        ("site", main.SITE_COMMANDS),
    ]
    for name, target in targets.items()
}
INVOCATION = re.compile(
    r"(?:splitcast |`)((?:region|cluster|replica|site) [a-z-]+|demo|evaluate|feed|simulate|leakage)"
    r"(?=[ `)\n])([^`#&)\n]*)"
)
for_each_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)


def list_anchors(page):
    headings = re.findall(r"^#+ (.+)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


@for_each_page
def test_links_resolve(page):
    for name, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / name if name else page
        assert target.exists(), name
        assert not anchor or anchor in list_anchors(target), f"{name}#{anchor}"


@for_each_page
def test_commands_and_options_exist(page):
    text = page.read_text()
    if page.name == "CHANGELOG.md":  # the section of an earlier release has that release's options
        text = text.split("\n## ")[1]
    for name, arguments in INVOCATION.findall(text):
        assert name in COMMANDS
        parameters = main.import_command(COMMANDS[name]).params
        options = {"--help"}.union(*(parameter.opts for parameter in parameters))
        assert set(re.findall(r"--[a-z-]+", arguments)) <= options, name + arguments
