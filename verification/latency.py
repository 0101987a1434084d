"""Request counts by site, second and latency bucket. Histograms merge by concatenation."""

import json
from pathlib import Path

import click
import numpy as np

BUCKET_RATIO = 1.02  # a percentile is its bucket's upper bound: at most 2% too high
ERROR_BUCKET = 2046  # no response, or a status other than 200
DEFECT_BUCKET = 2047  # a response that failed a check
HISTOGRAM_DTYPE = np.dtype(
    [("second", "<u4"), ("site_index", "<u2"), ("bucket", "<u2"), ("count", "<u4")]
)


def build_histogram(requests: np.ndarray) -> np.ndarray:
    """Count REQUEST_DTYPE rows by the second of their scheduled send time."""
    latencies_us = np.maximum(requests["latency_us"], 1)
    buckets = np.ceil(np.log(latencies_us) / np.log(BUCKET_RATIO)).astype(np.int64)
    buckets[requests["status"] != 200] = ERROR_BUCKET
    buckets[requests["defects"] != 0] = DEFECT_BUCKET
    seconds = requests["scheduled_us"] // 1_000_000
    keys = seconds << 32 | requests["site_index"].astype(np.int64) << 16 | buckets
    keys, counts = np.unique(keys, return_counts=True)
    columns = [keys >> 32, keys >> 16 & 0xFFFF, keys & 0xFFFF, counts]
    return np.asarray(np.rec.fromarrays(columns, dtype=HISTOGRAM_DTYPE))


def save_histogram(path: Path, histogram: np.ndarray) -> None:
    np.savez_compressed(path, **{name: histogram[name] for name in HISTOGRAM_DTYPE.names})


def load_histogram(path: Path) -> np.ndarray:
    with np.load(path) as file:
        columns = [file[name] for name in HISTOGRAM_DTYPE.names]
    return np.asarray(np.rec.fromarrays(columns, dtype=HISTOGRAM_DTYPE))


def get_percentile_ms(bucket_counts: np.ndarray, percent: float) -> np.ndarray:
    """Return the percentile along the last axis of bucket_counts; 0 where it is empty."""
    cumulative = bucket_counts.cumsum(axis=-1)
    buckets = (cumulative < cumulative[..., -1:] * (percent / 100)).sum(axis=-1)
    return np.round(BUCKET_RATIO**buckets / 1000, 2)


def summarize_histogram(histogram: np.ndarray) -> dict[str, float]:
    """Return request counts, and latency percentiles of the correct responses."""
    counts = np.zeros((histogram["site_index"].max(initial=0) + 1, DEFECT_BUCKET + 1), np.int64)
    np.add.at(counts, (histogram["site_index"], histogram["bucket"]), histogram["count"])
    site_counts = counts[:, :ERROR_BUCKET]
    site_p99_ms = get_percentile_ms(site_counts, 99)
    percents = {"p50_ms": 50, "p99_ms": 99, "p999_ms": 99.9, "max_ms": 100}
    return {
        "request_count": int(counts.sum()),
        "error_count": int(counts[:, ERROR_BUCKET].sum()),
        "defect_count": int(counts[:, DEFECT_BUCKET].sum()),
        **{
            name: float(get_percentile_ms(site_counts.sum(axis=0), percent))
            for name, percent in percents.items()
        },
        "worst_site_p99_ms": float(site_p99_ms.max()),
        "worst_site_index": int(site_p99_ms.argmax()),
        "sites_with_p99_over_10_ms": int((site_p99_ms > 10).sum()),
    }


@click.command(help="Merge the latency-NAME.npz files of several generator machines.")
@click.argument("paths", type=Path, nargs=-1, required=True)
def main(paths) -> None:
    print(json.dumps(summarize_histogram(np.concatenate([load_histogram(path) for path in paths]))))


if __name__ == "__main__":
    main()
