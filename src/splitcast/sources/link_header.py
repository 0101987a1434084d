"""Reads the Link header of RFC 8288."""

import re

# The groups are atomic, so that the time is linear.
_PARAMETER = r'\s*;\s*([^\s=;,]*)\s*(?:=\s*(?:"((?>(?:[^"\\]|\\.)*))"|([^;,]*)))?'
PARAMETER_PATTERN = re.compile(_PARAMETER)
LINK_PATTERN = re.compile(rf"<([^<>]*)>((?>(?:{_PARAMETER})*))")


def find_next_link(header: str) -> str:
    """Return the target of the first link with the relation `next`, or "" if there is none."""
    for link in LINK_PATTERN.finditer(header):
        parameters: dict[str, str] = {}
        for name, quoted, token in PARAMETER_PATTERN.findall(link[2]):
            parameters.setdefault(name.lower(), quoted or token.strip("' "))
        # With an anchor, the link is that of another resource.
        if "next" in parameters.get("rel", "").lower().split() and not parameters.get("anchor"):
            return link[1].strip()
    return ""
