"""Small reading blocks, and the readings parser with a fixed clock."""

import io
from datetime import datetime
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from splitcast.ingest.files import parse_files
from splitcast.ingest.parser import create_site_parser
from splitcast.ingest.request import parse_readings_request
from splitcast.ingest.samples.source import SourceDescription
from splitcast.region.manifest import Manifest, SiteEntry
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.settings.site_configuration import SiteConfiguration
from tests.support.cluster import create_region

START = int(datetime.fromisoformat("2024-03-14T08:00:00Z").timestamp())
NOW = START + 365 * 86_400


def create_parameters(**fields):
    fields = {"speed_unit": "km/h", **fields}
    return RegionParameters(region_id="test", seed=1, created_at=START, **fields)


def create_configuration(parameters=None, detector_ids=("a", "b"), directory=Path("/nonexistent")):
    sites = {"north": SiteEntry(detectors=tuple(detector_ids), neighbors=())}
    manifest = Manifest(parameters=parameters or create_parameters(), sites=sites, links=())
    return SiteConfiguration(directory, SimpleNamespace(site_id="north"), manifest, {})


def parse_body(body, content_type="text/csv", parameters=None, detector_ids=("a", "b"), **query):
    """Parse a request to the site "north"."""
    body = body.encode() if isinstance(body, str) else body
    return parse_readings_request(
        io.BytesIO(body),
        content_type,
        query,
        create_configuration(parameters, detector_ids),
        NOW,
    )


def parse_paths(paths, parameters=None, detector_ids=("a", "b"), **fields):
    """Parse files as `site import` does."""
    configuration = create_configuration(parameters, detector_ids)
    return parse_files(create_site_parser(SourceDescription(**fields), configuration, NOW), paths)


def create_block(minutes, detector_ids=("a",), **values):
    """Return a block whose timestamps are `minutes` after START. Values are broadcast."""
    shape = len(minutes), len(detector_ids)
    arrays = {name: np.broadcast_to(np.float32(value), shape) for name, value in values.items()}
    return ReadingBlock(START + 60 * np.array(minutes, np.int64), tuple(detector_ids), arrays)


def get_cells(*blocks, quantity="flow"):
    """Return {(minutes after START, detector_id): value} for the values that are not missing."""
    return {
        ((int(block.timestamps[row]) - START) / 60, block.detector_ids[column]): float(value)
        for block in blocks
        for (row, column), value in np.ndenumerate(block.values.get(quantity, np.empty((0, 0))))
        if not np.isnan(value)
    }


def get_causes(parsed):
    return {rejection["row"]: rejection["cause"] for rejection in parsed.get_reply()["rejected"]}


def create_sites(directory):
    """Create a region in which site "north" has the detectors "a" and "b". Return its sites/."""
    (directory / "detectors.csv").write_text("detector_id,site_id\na,north\nb,north\nc,south\n")
    (directory / "links.csv").write_text("from_detector,to_detector\na,b\nb,c\n")
    return create_region(directory / "region", "--topology", directory) / "sites"


def create_flows(flows):
    """`flows` is keyed by (timestamp, detector_id)."""
    timestamps, detector_ids = (sorted(set(axis)) for axis in zip(*flows, strict=True))
    values = [[flows.get((time, name), np.nan) for name in detector_ids] for time in timestamps]
    return ReadingBlock(np.array(timestamps), tuple(detector_ids), {"flow": np.float32(values)})
