"""The secrets and certificates of a source. Their files are read again for each request."""

import base64
import ssl
from pathlib import Path
from urllib.parse import quote, unquote, unquote_plus

from splitcast.ingest.samples.pull_settings import PullSettings
from splitcast.sources.polls import SourceError

MAX_SECRET_SIZE = 16_384


class Credentials:
    """Raises SourceError if a file is unusable."""

    def __init__(self, settings: PullSettings) -> None:
        self._settings = settings
        self.secrets = {name: _read_secret(path) for name, path in settings.secrets.items()}
        self.password = _read_secret(settings.password_file) if settings.password_file else ""

    def encode_basic_token(self) -> str:
        return base64.b64encode(f"{self._settings.username}:{self.password}".encode()).decode()

    def contains_secret(self, url: str) -> bool:
        texts = {url}
        for _ in range(2):  # the URL may be a parameter of another one
            texts |= {decode(text) for text in texts for decode in (unquote, unquote_plus)}
        return any(secret in text for secret in self._list_spellings() for text in texts)

    def redact_text(self, text: str) -> str:
        for secret in self._list_spellings():
            text = text.replace(secret, "[secret]")
        return text

    def create_tls_context(self, has_certificate: bool = True) -> ssl.SSLContext:
        settings = self._settings
        try:
            context = ssl.create_default_context(cafile=settings.ca_file)
            if has_certificate and settings.certificate_file:
                # With a password, an encrypted key gives an error and no prompt.
                context.load_cert_chain(settings.certificate_file, settings.key_file, password="")
        except OSError as error:
            message = f"cannot load --ca-file, --certificate-file or --key-file: {error.strerror}"
            raise SourceError("source_failed", message) from None
        return context

    def _list_spellings(self) -> list[str]:
        values = [*self.secrets.values()]
        values += [self.encode_basic_token(), self.password] if self.password else []
        return [*values, *(quote(value, safe="") for value in values)]


def _read_secret(path: str) -> str:
    try:
        with Path(path).open(encoding="utf-8-sig") as file:
            secret = file.read(MAX_SECRET_SIZE).strip()
    except OSError as error:
        raise SourceError("source_failed", f"cannot read {path}: {error.strerror}") from None
    except UnicodeError:
        secret = ""
    if not (0 < len(secret) < MAX_SECRET_SIZE and secret.isprintable()):
        raise SourceError("source_failed", f"{path} must hold the secret as one line of UTF-8")
    return secret
