"""Remove the links between sites from a generated region, and count how many are suggested."""

import random
import time

from msgspec.structs import replace

from splitcast.region.link_suggestions import suggest_links
from splitcast.region.membership import get_detector_owners
from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest
from splitcast.simulation.topology import generate_topology

for site_count, detector_count, uneven, noise_m, has_own_links in [
    (400, 50, False, 0, True),
    (400, 50, False, 30, True),
    (400, 50, False, 150, True),
    (400, 50, True, 0, True),
    (400, 50, False, 0, False),
    (10, 2000, False, 0, True),
]:
    topology = generate_topology(site_count, 1, detector_count, uneven)
    manifest, generator = build_manifest(topology, create_parameters(seed=1)), random.Random(0)
    owners = get_detector_owners(manifest)
    own_links = {
        link for link in manifest.links if owners[link.from_detector] == owners[link.to_detector]
    }
    expected = {(link.from_detector, link.to_detector) for link in set(manifest.links) - own_links}
    coordinates = {
        key: tuple(generator.gauss(degrees, noise_m / 111_000) for degrees in point)
        for key, point in manifest.coordinates.items()
    }
    manifest = replace(manifest, links=tuple(own_links) * has_own_links, coordinates=coordinates)
    start_time = time.process_time()
    found = {(link.from_detector, link.to_detector) for link, _ in suggest_links(manifest, 3000)}
    print(
        f"{site_count} x {detector_count}, {uneven=}, {noise_m=}, {has_own_links=}: "
        f"{len(found & expected)} right of {len(found)} suggested and {len(expected)} true, "
        f"{time.process_time() - start_time:.1f} s"
    )
