"""A road network's readings, and the corpus file that holds several networks."""

import json
import zipfile
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from splitcast.region.manifest import Link
from splitcast.schema.arrays import Floats
from splitcast.schema.quantities import Quantity

MISSING_CODE = 255
# A code is linear in this power of the value. For counts, that keeps the rounding error at a small
# fraction of the Poisson noise.
CODE_EXPONENTS = {"flow": 0.5, "speed": 1.0, "occupancy": 0.5}


@dataclass(frozen=True)
class RoadNetwork:
    start: int  # local midnight, encoded as UTC
    interval_s: int
    values: dict[Quantity, Floats]  # [time, detector], NaN if missing; a detector's id is its index
    links: list[Link]
    holidays: tuple[str, ...] = ()


def parse_date(text: str) -> int:
    return int(datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp())


def write_corpus(path: Path, networks: dict[str, RoadNetwork]) -> None:
    """Store each reading as one byte, so that the corpus is small enough to copy anywhere."""
    index = {}
    with zipfile.ZipFile(path, "w", zipfile.ZIP_BZIP2) as archive:
        for name, network in networks.items():
            limits = {key: float(np.nanquantile(x, 0.9999)) for key, x in network.values.items()}
            for quantity, values in network.values.items():
                levels = np.minimum(values / limits[quantity], 1) ** CODE_EXPONENTS[quantity]
                codes = np.nan_to_num(np.rint(levels * (MISSING_CODE - 1)), nan=MISSING_CODE)
                archive.writestr(f"{name}.{quantity}", codes.astype(np.uint8).T.tobytes())
            links = [(x.from_detector, x.to_detector, x.distance_m) for x in network.links]
            index[name] = network.start, network.interval_s, len(values), limits, links
            index[name] += (network.holidays,)
        archive.writestr("index.json", json.dumps(index))


def read_corpus(path: Path) -> dict[str, RoadNetwork]:
    networks = {}
    with zipfile.ZipFile(path) as archive:
        for name, entry in json.loads(archive.read("index.json")).items():
            start, interval_s, row_count, limits, links, holidays = entry
            values = {}
            for quantity, limit in limits.items():
                table = limit * np.linspace(0, 1, MISSING_CODE) ** (1 / CODE_EXPONENTS[quantity])
                table = np.append(np.rint(table) if quantity == "flow" else table, np.nan)
                codes = np.frombuffer(archive.read(f"{name}.{quantity}"), np.uint8)
                values[quantity] = table.astype(np.float32)[codes.reshape(-1, row_count).T.copy()]
            links = [Link(*link) for link in links]
            networks[name] = RoadNetwork(start, interval_s, values, links, tuple(holidays))
    return networks
