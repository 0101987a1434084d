"""CPU time to generate a 400-site region's topology, one site's history and one live minute."""

import time
import timeit

from splitcast.cluster.feeder import create_synthetic_source
from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest, extract_site_manifests
from splitcast.simulation.topology import generate_topology
from splitcast.simulation.traffic import SiteTraffic

END = 1704699000


def main():
    manifest = build_manifest(generate_topology(400, seed=0), create_parameters(seed=0))
    sites = [SiteTraffic(excerpt, key) for key, excerpt in extract_site_manifests(manifest).items()]
    sources = [create_synthetic_source(site, 60) for site in sites]
    cases = {
        "topology, 400 sites": lambda: generate_topology(400, seed=0),
        "28 days, 1 site": lambda: sites[210].generate_readings(END - 28 * 86_400, END),
        "1 live minute, 400 sites": lambda: [source(END - 60, END) for source in sources],
    }
    for name, run_case in cases.items():
        durations = timeit.repeat(run_case, timer=time.process_time, number=1, repeat=5)
        print(f"{name}: {min(durations):.2f} to {max(durations):.2f} s")


if __name__ == "__main__":
    main()
