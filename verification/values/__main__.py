"""Check that responses equal what the saved weights, the readings and the tagged embeddings give.

Sample the disks of the requested sites and of all their neighbors. Give those sites only probe
readings before the model's window, with the observer's --probe-age.
"""

import json
import sys
import time
from dataclasses import asdict
from pathlib import Path

import click

from verification.region import list_replicas, load_region
from verification.values.check import check_values
from verification.values.samples import record_values


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("record", help="Request forecasts from SITE_IDS or, with --host, sample their disks.")
@click.argument("region_directory", type=Path)
@click.argument("record_directory", type=click.Path(exists=True, path_type=Path))
@click.argument("site_ids", nargs=-1, required=True)
@click.option("--cluster-file", "cluster_files", type=Path, multiple=True)
@click.option("--host", help="This machine's name in the inventory.")
@click.option("--duration", "duration_s", default=60.0, show_default=True)
def run_recorder(region_directory, record_directory, site_ids, cluster_files, host, duration_s):
    sites = load_region(region_directory, cluster_files).sites
    replicas = list_replicas(site for site in sites if site.site_id in site_ids)
    sampled = [replica for replica in replicas if replica.host == host]
    with record_values(sampled, [] if host else replicas, record_directory):
        time.sleep(duration_s)


@main.command("check", help="Print the findings. Exit with 1 on a violation.")
@click.argument("region_directory", type=Path)
@click.argument("record_directory", type=Path)
@click.option("--jobs", "job_count", default=2, show_default=True)
def run_check(region_directory, record_directory, job_count) -> None:
    findings = list(check_values(region_directory, record_directory, job_count))
    print(json.dumps([asdict(finding) for finding in findings], indent=1))
    sys.exit(any(finding.violation_count or not finding.checked_count for finding in findings))


if __name__ == "__main__":
    main()
