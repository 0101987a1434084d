"""Field descriptions for the OpenAPI document."""

import msgspec


def describe(description: str) -> msgspec.Meta:
    """Return a field's OpenAPI description, as in `Annotated[int, describe("...")]`."""
    return msgspec.Meta(description=description)
