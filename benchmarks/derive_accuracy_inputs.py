"""Derives 15-minute, 1-minute and low-count readings from 5-minute flows, for `splitcast evaluate`.

python benchmarks/derive_accuracy_inputs.py DATA/PEMS08/readings.npz OUTPUT_DIRECTORY
"""

import click
import numpy as np

from splitcast.cli.options import EXISTING_DIRECTORY, EXISTING_FILE

ROW_COUNT = 21 * 288  # the first 21 days
LOW_COUNT_FRACTION = 0.01


@click.command()
@click.argument("readings", type=EXISTING_FILE)
@click.argument("output_directory", type=EXISTING_DIRECTORY)
def main(readings, output_directory):
    source = np.load(readings)
    flow = source["flow"][:ROW_COUNT]
    counts, missing = np.nan_to_num(flow).astype(int), 0 * flow
    generator = np.random.default_rng(0)
    # Each vehicle gets a random minute of its interval, or is kept with a fixed probability.
    minutes = generator.multinomial(counts, [0.2] * 5) + missing[..., None]
    for name, interval_s, values in [
        ("15_minutes", 900, flow.reshape(-1, 3, flow.shape[1]).sum(axis=1)),
        ("1_minute", 60, minutes.transpose(0, 2, 1).reshape(-1, flow.shape[1])),
        ("low_counts", 300, generator.binomial(counts, LOW_COUNT_FRACTION) + missing),
    ]:
        timestamps = source["timestamps"][0] + interval_s * np.arange(len(values))
        path = output_directory / f"{name}.npz"
        np.savez(path, timestamps=timestamps, detector_ids=source["detector_ids"], flow=values)
        print(f"{path}: mean {np.nanmean(values):.1f}, {np.mean(values == 0):.0%} zeros")


if __name__ == "__main__":
    main()
