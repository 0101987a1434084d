"""Feed the sites of REGION_DIRECTORY/cluster.json like `splitcast feed`, but with defects.

Every second site gets one defect of DEFECTS, in the first 5 minutes of every 7.
"""

import random
import threading
from pathlib import Path

import click

from splitcast.cluster.feeder import FeedClock, Feeder, ReadingSource, create_synthetic_source
from splitcast.cluster.inventory import read_inventory
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest
from splitcast.region.topology import extract_site_manifests
from splitcast.simulation.traffic import SiteTraffic

# Name: the fraction of the site's detectors, and what is posted in place of one of their readings.
DEFECTS = {
    "dead": (0.3, lambda reading: [reading | {"flow": 0}]),
    "stuck": (0.3, lambda reading: [reading | {"flow": 17}]),
    "error-code": (0.2, lambda reading: [reading | {"flow": random.choice((255, 65535, -1))}]),
    "wrong-unit": (1.0, lambda reading: [reading | {"flow": 60 * reading.get("flow", 0)}]),
    "doubled": (1.0, lambda reading: [reading | {"flow": 2 * reading.get("flow", 0)}]),
    "silent": (1.0, lambda reading: []),
    "wrong-clock": (0.2, lambda reading: [reading | {"timestamp": reading["timestamp"] + 7200}]),
    "late": (0.3, lambda reading: [reading | {"timestamp": reading["timestamp"] - 600}]),
    "garbage": (0.1, lambda reading: [reading | {"flow": "?"}, reading | {"detector_id": "?"}]),
}


def add_defect(source: ReadingSource, detector_ids: tuple[str, ...], name: str) -> ReadingSource:
    fraction, corrupt_reading = DEFECTS[name]
    affected_ids = set(detector_ids[: round(fraction * len(detector_ids))])

    def list_readings(start: int, end: int) -> list[dict]:
        readings = []
        for reading in source(start, end):
            is_dirty = reading["detector_id"] in affected_ids and reading["timestamp"] % 420 < 300
            readings += corrupt_reading(reading) if is_dirty else [reading]
        return readings

    return list_readings


@click.command(help=__doc__, epilog=f"DEFECTS: {', '.join(DEFECTS)}")
@click.argument("region_directory", type=Path)
def main(region_directory: Path) -> None:
    manifest = read_manifest(region_directory / MANIFEST_FILE)
    excerpts, interval_s = extract_site_manifests(manifest), manifest.parameters.interval_s
    feeder, threads = Feeder(FeedClock(), manifest.parameters, threading.Event()), []
    for index, site in enumerate(read_inventory(region_directory)):
        traffic = SiteTraffic(excerpts[site.site_id], site.site_id)
        source = create_synthetic_source(traffic, interval_s)
        if index % 2:
            name = list(DEFECTS)[index // 2 % len(DEFECTS)]
            source = add_defect(source, manifest.sites[site.site_id].detectors, name)
        threads.append(feeder.start_site(site, source, None))
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    main()
