"""The example mappings, their payloads and the readings that they must give."""

import tomllib
from datetime import datetime
from pathlib import Path

import numpy as np
import pytest

from splitcast.ingest.samples.samples import QUANTITIES

MAPPING_DIRECTORY = Path(__file__).parents[2] / "deploy" / "mappings"
PAYLOAD_DIRECTORY = Path(__file__).parents[1] / "ingest" / "payloads"
CASES = tomllib.loads((PAYLOAD_DIRECTORY / "expected.toml").read_text())


def list_values(blocks):
    """Return {(timestamp, detector_id, quantity): value} for the values that are not missing."""
    return {
        (int(block.timestamps[row]), block.detector_ids[column], quantity): float(value)
        for block in blocks
        for quantity, values in block.values.items()
        for (row, column), value in np.ndenumerate(values)
        if not np.isnan(value)
    }


def parse_rows(rows):
    """Return lines of `site export` in the form of `list_values`, to within 0.001."""
    values = {}
    for time, detector_id, *cells in (line.split(",") for line in rows.split()):
        timestamp = int(datetime.fromisoformat(time).timestamp())
        for quantity, cell in zip(QUANTITIES, cells, strict=False):
            if cell:
                values[timestamp, detector_id, quantity] = float(cell)
    return pytest.approx(values, abs=0.001)
