"""Send open-loop forecast requests to a running region, and check and record every response.

Sites with an https URL are reached over TLS. Also writes RECORD_DIRECTORY/latency-NAME.npz;
`python -m verification.latency` merges those of several machines.
"""

import json
import signal
from pathlib import Path

import click

from benchmarks.load_generator.options import add_workload_options
from verification.latency import build_histogram, save_histogram, summarize_histogram
from verification.load_generator.runner import Workload, generate_load
from verification.record import read_requests
from verification.region import load_region


@click.command(help=__doc__)
@click.argument("region_directory", type=Path)
@click.argument("record_directory", type=Path)
@click.option("--cluster-file", "cluster_files", type=Path, multiple=True, help="One per host.")
@click.option("--start-at", default=0.0, help="Unix time of the first request.")
@click.option("--name", default="0", help="Name of this generator machine in the record.")
@add_workload_options
def main(region_directory, record_directory, cluster_files, **workload_fields) -> None:
    workload = Workload(**workload_fields)
    region = load_region(region_directory, cluster_files)
    with generate_load(region, workload, record_directory) as load:

        def stop_load(*_: object) -> None:
            for process in load.processes:
                process.terminate()

        signal.signal(signal.SIGTERM, stop_load)
        signal.signal(signal.SIGINT, stop_load)
        generator_summary = load.wait_for_summary()
    histogram = build_histogram(read_requests(record_directory, workload.name))
    save_histogram(record_directory / f"latency-{workload.name}.npz", histogram)
    print(json.dumps(summarize_histogram(histogram) | {"generator": generator_summary}))


if __name__ == "__main__":
    main()
