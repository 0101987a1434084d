"""Measures a source's polls of a national DATEX II 3 feed, of which the site owns a part.

    python -m benchmarks.national_feed --detectors 2000 [--mapping]

A loopback server sends gzipped measured data of 70 MB and a site table of 147 MB. A new process
runs the polls, and prints the time of each and its peak memory.
"""

import argparse
import functools
import gzip
import json
import multiprocessing
import random
import re
import tempfile
import threading
import time
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace

import msgspec

from splitcast.ingest.samples.mapping import FeedMapping
from splitcast.ingest.samples.pull_settings import PullSettings
from splitcast.ingest.samples.source import Source
from splitcast.region.manifest import Manifest, SiteEntry
from splitcast.schema.region_parameters import RegionParameters
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.sources.messages import SourceTask
from splitcast.sources.pulling import iterate_polls, merge_results
from splitcast.storage.readings.source_state import SavedSource

MEASUREMENT_SITE_COUNT, LANE_COUNT = 20_500, 6
TIME = "2024-05-14T06:00:00Z"
QUANTITIES = [
    ("Flow", "vehicleFlow", "vehicleFlowRate"),
    ("Speed", "averageVehicleSpeed", "speed"),
]
HEAD = (
    '<mc:messageContainer xmlns:mc="http://datex2.eu/schema/3/messageContainer" '
    'xmlns:roa="http://datex2.eu/schema/3/roadTrafficData" '
    'xmlns:com="http://datex2.eu/schema/3/common" '
    'xmlns:loc="http://datex2.eu/schema/3/locationReferencing" '
    'xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"><mc:payload xsi:type="roa:{}">'
)
MAPPING = {
    "format": "xml",
    "records": "//siteMeasurements/physicalQuantity[.//vehicleFlowRate]",
    "detector": "../measurementSiteReference/@id",
    "lane": "@index",
    "time": "../measurementTimeDefault",
    "time_position": "start",
    "period": 60,
    "flow": {"value": ".//vehicleFlowRate", "unit": "veh/h"},
}


def format_elements(path, text):
    """Return `text` inside the nested elements of `path`, whose parts may have attributes."""
    for tag in reversed(path.split("/")):
        text = f"<{tag}>{text}</{tag.split()[0]}>"
    return text


def format_measurements(site_id, generator):
    values = (
        format_elements(
            f'roa:physicalQuantity index="{2 * lane + index}"/roa:physicalQuantity xsi:type='
            f'"roa:SinglePhysicalQuantity"/roa:basicData xsi:type="roa:Traffic{kind}"/'
            f"roa:{outer}/com:{inner}",
            generator.randrange(1, 30) * (4 if index else 60),
        )
        for lane in range(LANE_COUNT)
        for index, (kind, outer, inner) in enumerate(QUANTITIES)
    )
    reference = f'<roa:measurementSiteReference id="{site_id}" version="1"/>'
    time_default = format_elements("roa:measurementTimeDefault/roa:timeValue", TIME)
    return format_elements("roa:siteMeasurements", reference + "".join(values) + time_default)


def format_table_record(site_id, _):
    tag = "roa:measurementSpecificCharacteristics"
    entries = (
        format_elements(
            f'{tag} index="{2 * lane + index}"/{tag}',
            format_elements("roa:accuracy", 95)
            + format_elements("roa:period", 60)
            + format_elements("roa:specificMeasurementValueType", f"traffic{kind}")
            + format_elements("roa:specificVehicleCharacteristics/com:vehicleType", "anyVehicle")
            + format_elements("roa:specificLane/loc:laneNumber", lane + 1),
        )
        for lane in range(LANE_COUNT)
        for index, (kind, _, _) in enumerate(QUANTITIES)
    )
    location = format_elements("loc:pointCoordinates/loc:latitude", 52.123456) * 10
    return format_elements(
        f'roa:measurementSite id="{site_id}" version="1"', "".join(entries) + location
    )


def write_document(path, kind, format_record):
    generator = random.Random(0)
    with gzip.open(path, "wb", compresslevel=1) as file:
        file.write(HEAD.format(kind).encode())
        for index in range(MEASUREMENT_SITE_COUNT):
            file.write(format_record(f"SITE_{index}", generator).encode())
        file.write(b"</mc:payload></mc:messageContainer>")
        return round(file.tell() / 1e6)


def run_polls(url, detector_count, uses_mapping):
    indexes = random.Random(0).sample(range(MEASUREMENT_SITE_COUNT), detector_count)
    site = SiteEntry(detectors=tuple(f"SITE_{index}" for index in indexes), neighbors=())
    parameters = RegionParameters(region_id="feed", seed=0, created_at=0, speed_unit="km/h")
    manifest = Manifest(parameters=parameters, sites={"site": site}, links=())
    configuration = SiteConfiguration(Path(), SimpleNamespace(site_id="site"), manifest, {})
    settings = PullSettings(
        url=f"{url}/data.gz?{{{{now}}}}",  # the placeholder prevents conditional requests
        table_url=None if uses_mapping else f"{url}/table.gz",
        every=0.001,
    )
    mapping = msgspec.convert(MAPPING, FeedMapping) if uses_mapping else None
    task = SourceTask("national", Source(pull=settings, mapping=mapping), configuration)
    polls = iterate_polls(task, SavedSource())
    for name in ("first", "second", "third", "fourth"):
        cpu_start, wall_start = time.process_time(), time.monotonic()
        poll = next(polls)
        assert not poll.errors, poll.errors
        (content,) = merge_results(poll).contents
        assert (content.block.values["flow"] >= LANE_COUNT).sum() == detector_count
        peak = re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())
        report = {
            "poll": name,
            "cpu_s": round(time.process_time() - cpu_start, 2),
            "wall_s": round(time.monotonic() - wall_start, 2),
            "peak_mb": round(int(peak[1]) * 1024 / 1e6),
        }
        print(json.dumps(report), flush=True)


class QuietHandler(SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--detectors", type=int, default=2000, help="that the site owns")
    parser.add_argument("--mapping", action="store_true", help="read the data by a mapping")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        documents = {
            "data": ("MeasuredDataPublication", format_measurements),
            "table": ("MeasurementSiteTablePublication", format_table_record),
        }
        sizes = {
            f"{name}_mb": write_document(Path(directory, f"{name}.gz"), *document)
            for name, document in documents.items()
        }
        print(json.dumps(sizes), flush=True)
        handler = functools.partial(QuietHandler, directory=directory)
        with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            url = f"http://127.0.0.1:{server.server_port}"
            process = multiprocessing.get_context("spawn").Process(
                target=run_polls, args=(url, arguments.detectors, arguments.mapping)
            )
            process.start()
            process.join()
    raise SystemExit(process.exitcode)


if __name__ == "__main__":
    main()
