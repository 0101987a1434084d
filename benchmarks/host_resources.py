"""Print CPU, memory and peer traffic per site for the running sites of DIRECTORY/cluster.json."""

import json
import time
from pathlib import Path

import click

from benchmarks.reference_load.measurement import list_processes, sample_site, summarize_samples
from verification.region import load_region


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.option("--duration", "duration_s", default=60.0, show_default=True)
def main(directory, duration_s) -> None:
    region = load_region(directory)
    processes = [list_processes(site) for site in region.sites]
    before = list(map(sample_site, region.sites, processes))
    time.sleep(duration_s)
    figures = summarize_samples(region, before, list(map(sample_site, region.sites, processes)))
    site_count = len(region.sites)
    pss = sum(process.memory_full_info().pss for group in processes for process in group)
    figures |= {
        "site_count": site_count,
        "mean_degree": sum(len(site.neighbors) for site in region.sites) / site_count,
        "mean_pss_mb": pss / site_count / 1e6,
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
