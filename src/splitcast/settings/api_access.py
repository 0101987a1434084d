"""The settings that publish a site's forecasts to partners and web pages."""

from datetime import datetime
from typing import Annotated

from msgspec import Meta, Struct

DEFAULT_REQUESTS_PER_S = 50.0

TokenName = Annotated[str, Meta(pattern=r"^\w[\w .@-]{0,63}\Z")]
# "*", or an origin as a browser sends it: in lower case, and without a path or a trailing slash.
CorsOrigin = Annotated[str, Meta(pattern=r"^(\*|https?://[a-z0-9._:\[\]-]+)\Z")]


class NamedToken(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A read token of one partner. The site keeps only its digest."""

    sha256: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
    requests_per_s: Annotated[float, Meta(ge=0.001, le=1e6)]
    expires_at: Annotated[datetime, Meta(tz=True)] | None = None
    monitoring_only: bool = False  # it gets only /v1/status and /metrics
