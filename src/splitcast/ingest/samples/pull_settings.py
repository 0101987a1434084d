"""Where a pulled source fetches its documents. docs/sources.md is the reference.

These settings are shared with every replica, so they name the files of secrets and hold none.
"""

import re
from typing import Annotated
from urllib.parse import parse_qsl, urlsplit

from msgspec import Meta, Struct

PLACEHOLDER_PATTERN = re.compile(r"\{\{(\w+)(?::([^{}]+))?\}\}")  # {{NAME}} or {{NAME:FORMAT}}
TIME_PLACEHOLDERS = ("since", "now")
PAGE_PLACEHOLDERS = ("page", "offset", "page_token")
HEADER_PATTERN = re.compile(r"([\w!#$%&'*+.^`|~-]+):[ \t]*([ -~]*)", re.ASCII)
SECRET_NAME_PATTERN = re.compile(r".*(key|token|secret|password|authorization|cookie)", re.I)
SECRET_REMEDY = "save it in a file, pass --secret NAME=FILE, and write {{NAME}} in its place"

Seconds = Annotated[float, Meta(gt=0, le=30 * 86_400)]


class PullSettings(
    Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True
):
    """Each field is an option of `site source`. Paths are absolute."""

    url: str | None = None
    directory: str | None = None
    mqtt: str | None = None
    every: Seconds | None = None
    table_url: str | None = None
    table_every: Seconds = 86_400
    headers: tuple[str, ...] = ()
    body: str | None = None
    secrets: dict[str, str] = {}  # the file of each placeholder
    username: str | None = None
    password_file: str | None = None
    ca_file: str | None = None
    certificate_file: str | None = None
    key_file: str | None = None
    timeout: Seconds = 60
    max_megabytes: Annotated[int, Meta(ge=1)] = 512
    overlap: Seconds = 3600

    def __post_init__(self) -> None:
        """No message quotes a URL or a header, which may contain a secret."""
        if sum(map(bool, (self.url, self.directory, self.mqtt))) != 1:
            raise ValueError("a pulled source needs exactly one of --url, --directory and --mqtt")
        if self.url and not self.every:
            raise ValueError("--url needs --every SECONDS")
        if self.password_file and not self.username:
            raise ValueError("--password-file needs --username")
        if self.key_file and not self.certificate_file:
            raise ValueError("--key-file needs --certificate-file")
        _check_url("--url", self.url, ("http", "https"))
        _check_url("--table-url", self.table_url, ("http", "https"))
        _check_url("--mqtt", self.mqtt, ("mqtt", "mqtts"))
        if self.mqtt and not self.get_topic():
            raise ValueError("--mqtt needs a topic, as in mqtt://HOST:1883/traffic/#")
        queries = (urlsplit(url or "").query for url in (self.url, self.table_url))
        fields = [field for query in queries for field in parse_qsl(query)]
        for header in self.headers:
            if not (match := HEADER_PATTERN.fullmatch(header)):
                raise ValueError("--header must have the form 'Name: value', in ASCII")
            fields.append((match[1], match[2]))
        for name, value in fields:
            if SECRET_NAME_PATTERN.fullmatch(name) and "{{" not in value:
                raise ValueError(f"the value of {name!r:.80} may be a secret; {SECRET_REMEDY}")
        reserved = {*TIME_PLACEHOLDERS, *PAGE_PLACEHOLDERS}
        if names := reserved & self.secrets.keys():
            raise ValueError(f"--secret cannot use the reserved name {min(names)}")
        if names := self.list_placeholders() - reserved - self.secrets.keys():
            raise ValueError(f"{{{{{min(names)}}}}} needs --secret {min(names)}=FILE")

    def get_topic(self) -> str:
        """The wildcard # belongs to the topic filter, so it is not the fragment of a URL."""
        return (self.mqtt or "").partition("://")[2].partition("/")[2]

    def list_placeholders(self) -> set[str]:
        texts = (self.url or "", self.table_url or "", self.body or "", *self.headers)
        return {match[1] for text in texts for match in PLACEHOLDER_PATTERN.finditer(text)}


def _check_url(option: str, url: str | None, schemes: tuple[str, str]) -> None:
    if url is None:
        return
    try:
        parts = urlsplit(url)
        is_valid = parts.scheme in schemes and parts.hostname and parts.port != 0
    except ValueError:
        is_valid = False
    if not is_valid or "{{" in parts.netloc.rpartition("@")[2]:
        raise ValueError(f"{option} must begin with {schemes[0]}://HOST or {schemes[1]}://HOST")
    if "@" in parts.netloc:
        raise ValueError(f"{option} contains credentials; pass --username and --password-file")
