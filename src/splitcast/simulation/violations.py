"""The result of a failed check."""

from typing import Literal

Check = Literal["P1", "P2", "P3", "P4", "P5", "P7", "P8", "alignment", "values", "liveness"]


class ViolationError(Exception):
    def __init__(self, check: Check, site_id: str, detail: str) -> None:
        super().__init__(f"{check}: site {site_id} {detail}")
