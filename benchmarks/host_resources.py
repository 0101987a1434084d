"""Print CPU, memory and peer traffic per site for the running sites of DIRECTORY/cluster.json."""

import json
import time
from pathlib import Path

import click

from benchmarks.reference_load.sampling import measure_pss_mb, sample_sites, summarize_samples
from verification.region import load_region


@click.command(help=__doc__)
@click.argument("directory", type=Path)
@click.option("--duration", "duration_s", default=60.0, show_default=True)
def main(directory, duration_s) -> None:
    region = load_region(directory)
    before = sample_sites(region)
    time.sleep(duration_s)
    figures = summarize_samples(region, before, sample_sites(region))
    site_count = len(region.sites)
    figures |= {
        "site_count": site_count,
        "mean_degree": sum(len(site.neighbors) for site in region.sites) / site_count,
        "mean_pss_mb": sum(map(measure_pss_mb, region.sites)) / site_count,
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
