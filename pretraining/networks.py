"""The public road networks that the weights are pretrained on. None of them is ever scored."""

import csv
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import scipy.io

from splitcast.history.arrays import Floats
from splitcast.region.manifest import Link, Quantity


@dataclass(frozen=True)
class RoadNetwork:
    start: int  # local midnight, encoded as UTC
    interval_s: int
    values: dict[Quantity, Floats]  # [time, detector], NaN if missing; a detector's id is its index
    links: list[Link]
    holidays: tuple[str, ...] = ()


def load_networks(astgnn: Path, transdim: Path) -> dict[str, RoadNetwork]:
    """The arguments are the `data` and `datasets` directories of those two repositories."""
    seattle = _mask_zeros(np.load(transdim / "Seattle-data-set/tensor.npz")["arr_0"])
    adjacent = np.argwhere(
        np.triu(np.load(transdim / "Seattle-data-set/Loop_Seattle_2015_A.npy"), 1)
    )
    guangzhou = _mask_zeros(scipy.io.loadmat(transdim / "Guangzhou-data-set/tensor.mat")["tensor"])
    flow, speed, occupancy = (
        _mask_zeros(np.load(transdim / f"Portland-data-set/{name}.npy"))
        for name in ("volume", "speed", "occupancy")
    )
    is_complete = np.isfinite(flow + speed).mean(axis=0) > 0.85
    portland: dict[Quantity, Floats] = {"flow": flow, "speed": speed, "occupancy": occupancy}
    portland = {name: values[:, is_complete] for name, values in portland.items()}
    return {
        "PEMS03": _load_pems(
            astgnn / "PEMS03", "2018-09-01", ("2018-09-03", "2018-11-22", "2018-11-23")
        ),
        "PEMS07": _load_pems(astgnn / "PEMS07", "2017-05-01", ("2017-05-29", "2017-07-04")),
        "Seattle": RoadNetwork(
            parse_date("2015-01-01"),
            300,
            {"speed": seattle},
            _orient_links(seattle, adjacent),
            ("2015-01-01",),
        ),
        "Guangzhou": RoadNetwork(
            parse_date("2016-08-01"), 600, {"speed": guangzhou}, _infer_links(guangzhou)
        ),
        "Portland": RoadNetwork(
            parse_date("2021-01-01"), 900, portland, _infer_links(portland["flow"]), ("2021-01-01",)
        ),
    }


def parse_date(text: str) -> int:
    return int(datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp())


def _mask_zeros(by_detector: Floats) -> Floats:
    """These publishers write 0 for a missing reading."""
    values = by_detector.reshape(len(by_detector), -1).T.astype(np.float32, order="C")
    return np.where(values > 0, values, np.float32("nan"))


def _load_pems(directory: Path, start: str, holidays: tuple[str, ...]) -> RoadNetwork:
    base = directory / directory.name
    flow = _mask_zeros(np.load(base.with_suffix(".npz"))["data"][..., 0].T)
    id_path = base.with_suffix(".txt")
    ids = id_path.read_text().split() if id_path.exists() else map(str, range(flow.shape[1]))
    indices = {name: str(index) for index, name in enumerate(ids)}
    rows = filter(None, list(csv.reader(base.with_suffix(".csv").read_text().splitlines()))[1:])
    links = [Link(indices[a], indices[b], 1609 * float(miles)) for a, b, miles in rows if a != b]
    return RoadNetwork(parse_date(start), 300, {"flow": flow}, links, holidays)


def _standardize_changes(values: Floats) -> Floats:
    changes = np.nan_to_num(values[2:] - values[:-2])
    return changes / np.linalg.norm(changes, axis=0)


def _orient_links(speeds: Floats, pairs: Floats) -> list[Link]:
    """Queues grow against the traffic, so the detector whose speed changes first is downstream."""
    changes = _standardize_changes(speeds)
    leads = changes[:-1].T @ changes[1:]
    return [
        Link(*map(str, (a, b) if leads[b, a] > leads[a, b] else (b, a)), 1000) for a, b in pairs
    ]


def _infer_links(values: Floats) -> list[Link]:
    """No graph is published, so each detector is linked with the two most similar ones."""
    changes = _standardize_changes(values)
    nearest = np.argsort(-changes.T @ changes)[:, 1:3]
    pairs = {(a, int(b)) for a, others in enumerate(nearest) for b in others}
    return [Link(str(a), str(b), 1000) for a, b in sorted(pairs | {(b, a) for a, b in pairs})]
