"""Reads the public road networks that the weights are pretrained on. None of them is scored."""

import csv
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import numpy as np
import scipy.io
from scipy.sparse.csgraph import minimum_spanning_tree

from pretraining.networks import RoadNetwork, parse_date
from splitcast.region.manifest import Link
from splitcast.schema.arrays import Floats
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S

AARHUS_DAY_COUNT = 61
MIN_AARHUS_COUNT = 1.5  # mean vehicles per interval
MAX_LINK_M = 4000


def load_networks(directory: Path) -> dict[str, RoadNetwork]:
    """`directory` holds clones of the repositories that docs/model.md lists."""
    astgnn, transdim = directory / "ASTGNN/data", directory / "transdim/datasets"
    guangzhou = _mask_zeros(scipy.io.loadmat(transdim / "Guangzhou-data-set/tensor.mat")["tensor"])
    return {
        "PEMS03": _load_pems(
            astgnn / "PEMS03", "2018-09-01", ("2018-09-03", "2018-11-22", "2018-11-23")
        ),
        "PEMS07": _load_pems(astgnn / "PEMS07", "2017-05-01", ("2017-05-29", "2017-07-04")),
        "PEMS-BAY": _load_bay(directory / "STAEformer/data", directory / "DCRNN/data/sensor_graph"),
        "Seattle": _load_seattle(transdim / "Seattle-data-set"),
        "Guangzhou": RoadNetwork(
            parse_date("2016-08-01"), 600, {"speed": guangzhou}, _infer_links(guangzhou)
        ),
        "Portland": _load_portland(transdim / "Portland-data-set"),
        "Aarhus": _load_aarhus(directory / "Benchmark"),
        "Melbourne": _load_melbourne(directory / "Traffic-Flow-Prediction/data"),
    }


def _read_rows(path: Path) -> list[list[str]]:
    return list(filter(None, csv.reader(path.read_text().splitlines())))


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
    rows = _read_rows(base.with_suffix(".csv"))[1:]
    links = [Link(indices[a], indices[b], 1609 * float(miles)) for a, b, miles in rows if a != b]
    return RoadNetwork(parse_date(start), 300, {"flow": flow}, links, holidays)


def _load_bay(staeformer: Path, graph: Path) -> RoadNetwork:
    """The source omits the hour of the clock change, and has distances between all near pairs."""
    data = np.load(staeformer / "PEMSBAY/data.npz")["data"]
    day_fractions = data[:, 0, 1]
    rows = np.cumsum(np.rint(np.diff(day_fractions, prepend=0) % 1 * 288)).astype(int)
    speed = np.full((rows[-1] + 1, data.shape[1]), np.nan, np.float32)
    speed[rows] = _mask_zeros(data[..., 0].T)
    locations = _read_rows(graph / "graph_sensor_locations_bay.csv")
    indices = {row[0]: index for index, row in enumerate(locations)}
    distances = np.full((len(indices), len(indices)), np.inf)
    for a, b, distance_m in _read_rows(graph / "distances_bay_2017.csv"):
        if a != b:
            distances[indices[a], indices[b]] = max(float(distance_m), 1)
    pairs = {*enumerate(distances.argmin(1)), *((a, b) for b, a in enumerate(distances.argmin(0)))}
    tree = minimum_spanning_tree(np.nan_to_num(distances, posinf=0))
    pairs |= set(zip(*tree.nonzero(), strict=True))
    links = [
        Link(str(a), str(b), float(distances[a, b]))
        for a, b in sorted(pairs)
        if distances[a, b] < MAX_LINK_M
    ]
    holidays = ("2017-01-02", "2017-01-16", "2017-02-20", "2017-05-29")
    return RoadNetwork(parse_date("2017-01-01"), 300, {"speed": speed}, links, holidays)


def _load_seattle(directory: Path) -> RoadNetwork:
    speed = _mask_zeros(np.load(directory / "tensor.npz")["arr_0"])
    adjacent = np.argwhere(np.triu(np.load(directory / "Loop_Seattle_2015_A.npy"), 1))
    links = _orient_links(speed, adjacent)
    return RoadNetwork(parse_date("2015-01-01"), 300, {"speed": speed}, links, ("2015-01-01",))


def _load_portland(directory: Path) -> RoadNetwork:
    flow, speed, occupancy = (
        _mask_zeros(np.load(directory / f"{name}.npy")) for name in ("volume", "speed", "occupancy")
    )
    is_complete = np.isfinite(flow + speed).mean(axis=0) > 0.85
    values: dict[Quantity, Floats] = {"flow": flow, "speed": speed, "occupancy": occupancy}
    values = {name: item[:, is_complete] for name, item in values.items()}
    links = _infer_links(values["flow"])
    return RoadNetwork(parse_date("2021-01-01"), 900, values, links, ("2021-01-01",))


def _load_aarhus(directory: Path) -> RoadNetwork:
    """A detector is a road between two Bluetooth readers. Without a vehicle, its speed is stale."""
    start, roads, columns = np.datetime64("2014-08-01"), [], []
    for road in csv.DictReader((directory / "dataset/MetaData/trafficMetaData.csv").open()):
        rows = _read_rows(directory / f"streams/AarhusTrafficData{road['REPORT_ID']}.stream")[1:]
        _, _, speeds, _, _, times, counts, *_ = zip(*rows, strict=True)
        column = np.full((2, AARHUS_DAY_COUNT * DAY_S // 300), np.nan, np.float32)
        indices = (np.array(times, "datetime64[s]") - start).astype(int) // 300
        column[:, indices] = np.array([counts, speeds], np.float32)
        column[1, column[0] == 0] = np.nan
        if np.nanmean(column[0]) >= MIN_AARHUS_COUNT:
            roads.append(road)
            columns.append(column)
    links = [
        Link(str(a), str(b), float(first["DISTANCE_IN_METERS"]))
        for a, first in enumerate(roads)
        for b, second in enumerate(roads)
        if first["POINT_2_NAME"] == second["POINT_1_NAME"]
        and first["POINT_1_NAME"] != second["POINT_2_NAME"]
    ]
    flow, speed = np.stack(columns, axis=-1)
    return RoadNetwork(parse_date(str(start)), 300, {"flow": flow, "speed": speed}, links)


def _load_melbourne(directory: Path) -> RoadNetwork:
    """A row is one day of one approach to a signalized junction."""
    approaches = defaultdict(lambda: np.full((31, 96), np.nan, np.float32))
    for row in _read_rows(directory / "Scats Data October 2006.csv")[1:]:
        day = datetime.strptime(row[10], "%d/%m/%y").day
        approaches[row[0], row[2], row[8]][day - 1] = row[11:107]
    flow = np.stack([days.ravel() for days in approaches.values()], axis=1)
    return RoadNetwork(parse_date("2006-10-01"), 900, {"flow": flow}, _infer_links(flow))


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
