"""A site's bounded, thread-safe window of readings, and the samples that it yields."""

import threading
import zlib
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from splitcast.model.arrays import Booleans, Floats, Integers
from splitcast.model.profile import Profile
from splitcast.model.reading_buffer import COVARIATES, ReadingBuffer
from splitcast.model.time_grid import DAY_S, HOUR_S, TimeGrid
from splitcast.region.manifest import RegionParameters
from splitcast.region.readings import ReadingBlock

PAST_BINS = 12
ANALOG_PAST_BINS = 6
COVARIATE_BINS = 2
COVARIATE_SAMPLE_COUNT = 499
STALE_AFTER_S = 900
WARM_UP_DAYS = 1.5
STUCK_AT_ZERO_EXPECTED_TOTAL = 100


@dataclass(frozen=True, slots=True)
class Window:
    """The readings around B origins, in their own unit. Past bins are newest first."""

    labels: Floats  # [3, B, D] 0 if missing or stuck
    has_label: Booleans  # [3, B, D]
    values: Floats  # [L, B, D] bin means, 0 if missing
    validity: Floats  # [L, B, D] fraction of each bin's readings that are usable
    covariates: Floats  # [COVARIATE_BINS, B, covariate, D] code minus its mean, 0 if missing
    profile: Floats  # [3 + L, B, D] at the horizons, then in the past bins
    has_profile: Booleans  # [B, D]; if false, the profile is the detector's mean
    analogs: Floats  # [3 + ANALOG_PAST_BINS, lag, B, D] the same bins of other days, or NaN
    analog_similarity: Floats  # [lag, B]
    trends: Floats  # [trend, B, D] mean deviation from the profile over several hours
    day_fractions: Floats  # [B] local time of day
    weekdays: Integers  # [B]
    mean: Floats  # [D]
    scale: Floats  # [D] positive


def average_usable(targets: Floats) -> tuple[Floats, Floats]:
    """Return the mean (0 if none) and the count of the usable readings along axis 0."""
    counts = (targets >= 0).astype(np.float32).sum(axis=0)
    totals = np.fmax(targets, np.zeros(counts.shape, np.float32)).sum(axis=0)
    return totals / (counts + 1e-20), counts


def average_or_nan(targets: Floats) -> Floats:
    """Return the mean of the usable readings along axis 0, NaN if there is none."""
    means, counts = average_usable(targets)
    means[counts == 0] = np.nan
    return means


class History:
    """The last history_days of readings. One thread may write while others read."""

    def __init__(self, parameters: RegionParameters, detector_ids: Sequence[str]) -> None:
        self.parameters = parameters
        self.detector_ids = tuple(detector_ids)
        self.grid = TimeGrid(parameters)
        self.version = 0
        self.latest_timestamp: int | None = None
        self._columns = {detector_id: index for index, detector_id in enumerate(detector_ids)}
        self._buffer = ReadingBuffer(parameters, len(detector_ids))
        self._profile = Profile(self.grid, parameters.history_days, len(detector_ids))
        self._covariate_means: Floats = np.zeros((len(COVARIATES), len(detector_ids)), np.float32)
        past_rows = -1 - np.arange(PAST_BINS * self.grid.rows_per_bin).reshape(PAST_BINS, -1).T
        self._row_offsets = np.hstack([self.grid.label_rows, past_rows])[:, :, None]
        self._bin_offsets = np.concatenate([self.grid.label_bins, -1 - np.arange(PAST_BINS)])
        self._needs_refresh = False
        self._refresh_offset = zlib.crc32("".join(detector_ids).encode())
        self._lock = threading.Lock()

    def add_readings(self, block: ReadingBlock) -> None:
        """Merge block. NaN values, unknown detectors and rows before the window are ignored."""
        sources = [i for i, name in enumerate(block.detector_ids) if name in self._columns]
        columns = [self._columns[block.detector_ids[index]] for index in sources]
        has_reading = np.zeros(len(block.timestamps), np.bool_)
        aligned = dict(block.values)
        for quantity, values in block.values.items():
            if block.detector_ids != self.detector_ids:
                aligned[quantity] = np.full((len(values), len(self._columns)), np.nan, np.float32)
                aligned[quantity][:, columns] = values[:, sources]
            has_reading |= np.isfinite(aligned[quantity]).any(axis=1)
        if not has_reading.any():
            return
        rows = block.timestamps[has_reading] // self.grid.interval_s
        aligned = {quantity: values[has_reading] for quantity, values in aligned.items()}
        with self._lock:
            previous_row = self._buffer.latest_row
            if changed_rows := self._buffer.write(rows, aligned):
                self._update_profile(changed_rows)
                self._needs_refresh |= self._is_refresh_due(previous_row, int(rows.min()))
                self.latest_timestamp = self._buffer.latest_row * self.grid.interval_s
                self.version += 1

    def get_values(self, start: int, end: int) -> Floats:
        """Return [T, D]: the target readings with start <= timestamp < end, NaN if missing."""
        interval_s = self.grid.interval_s
        rows = np.arange(-(-start // interval_s), -(-end // interval_s))
        return np.abs(self._read_targets(rows))

    def get_labels(self, origins: Integers) -> Floats:
        """Return [len(origins), D, 3]: the actual value at each horizon, NaN if unknown."""
        first_rows = np.asarray(origins, np.int64) // self.grid.interval_s
        targets = self._read_targets(first_rows + self.grid.label_rows[:, :, None])
        return average_or_nan(np.abs(targets)).transpose(1, 2, 0)

    def get_observed_days(self) -> float:
        """Return the days of usable readings of the detector that has the most."""
        with self._lock:
            self._refresh_statistics()
            return float(self._profile.observed_days.max())

    def get_detector_flags(self, origin: int) -> dict[str, list[str]]:
        """Return the ids of the stale, stuck and warming_up detectors. Omits empty lists."""
        interval_s = self.grid.interval_s
        rows = origin // interval_s - 1 - np.arange(max(2, HOUR_S // interval_s))
        with self._lock:
            self._refresh_statistics()
            targets = self._buffer.read_targets(rows)  # [row, D] newest first
            observed_days = self._profile.observed_days
            profiles, has_profile = self._read_profiles(
                self.grid.convert_to_local(np.array([origin]))
            )
        present = np.isfinite(targets)
        newest = targets[present.argmax(axis=0), np.arange(targets.shape[1])]
        expected_total = profiles[-PAST_BINS:, 0].min(axis=0) * present.sum(axis=0)
        only_zeros = has_profile[0] & ~(np.abs(targets) > 0).any(axis=0)
        masks = {
            "stale": ~present[: max(2, STALE_AFTER_S // interval_s)].any(axis=0),
            "stuck": (newest < 0) | (only_zeros & (expected_total > STUCK_AT_ZERO_EXPECTED_TOTAL)),
            "warming_up": observed_days < min(WARM_UP_DAYS, self.parameters.history_days / 2),
        }
        return {
            flag: [self.detector_ids[index] for index in np.flatnonzero(mask)]
            for flag, mask in masks.items()
            if mask.any()
        }

    def read_window(self, origins: Integers, hidden_s: Integers | int = 0) -> Window:
        """Return the window at origins [B], without the readings of the last hidden_s [B]."""
        grid = self.grid
        rows = origins // grid.interval_s + self._row_offsets  # [rows_per_bin, 3 + L, B]
        past_rows = rows[:, -PAST_BINS:]
        past_rows[past_rows >= (origins - hidden_s) // grid.interval_s] = -1
        local_times = grid.convert_to_local(origins)
        with self._lock:
            self._refresh_statistics()
            targets = self._buffer.read_targets(rows)
            codes = self._buffer.read_covariates(past_rows[:, :COVARIATE_BINS])
            profiles, has_profile = self._read_profiles(local_times)
            analogs, analog_similarity = self._profile.read_analog_days(
                (local_times + grid.bin_s // 2) // grid.bin_s,
                self._bin_offsets[: len(grid.label_bins) + ANALOG_PAST_BINS],
            )
            # Trends end where the readings do, in a real outage as in a simulated one.
            silent_s = np.maximum(
                hidden_s, origins - (self._buffer.latest_row + 1) * grid.interval_s
            )
            trends = self._profile.read_trends((local_times - silent_s) // grid.bin_s)
            mean, scale, code_means = self._profile.mean, self._profile.scale, self._covariate_means
        values, counts = average_usable(targets)
        code_counts = (codes > 0).astype(np.float32).sum(axis=0)
        code_totals = codes.astype(np.float32).sum(axis=0) - code_counts * code_means
        return Window(
            labels=values[:-PAST_BINS],
            has_label=counts[:-PAST_BINS] > 0,
            values=values[-PAST_BINS:],
            validity=counts[-PAST_BINS:] / grid.rows_per_bin,
            covariates=code_totals / (code_counts + 1e-20),
            profile=profiles,
            has_profile=has_profile,
            analogs=analogs,
            analog_similarity=analog_similarity,
            trends=trends,
            day_fractions=(local_times % DAY_S / DAY_S).astype(np.float32),
            weekdays=grid.get_weekdays(local_times // DAY_S),
            mean=mean,
            scale=scale,
        )

    def _read_targets(self, rows: Integers) -> Floats:
        with self._lock:
            return self._buffer.read_targets(rows)

    def _read_profiles(self, local_times: Integers) -> tuple[Floats, Booleans]:
        """Return the finite profile [3 + L, B, D] and has_profile [B, D]."""
        bins, remainders_s = np.divmod(local_times, self.grid.bin_s)
        profiles = self._profile.read_profiles(bins, self._bin_offsets)
        if self.grid.rows_per_bin > 1:  # interpolate, because an origin may lie inside a bin
            steps = self._profile.read_profiles(bins + 1, self._bin_offsets)
            steps -= profiles
            steps *= (remainders_s / self.grid.bin_s).astype(np.float32)[:, None]
            profiles += steps
        has_profile = np.isfinite(profiles.sum(axis=0))
        if not has_profile.all():
            np.copyto(profiles, self._profile.mean, where=~has_profile)
        return profiles, has_profile

    def _update_profile(self, rows: range) -> None:
        """Rewrite the local-time bins that overlap rows."""
        grid = self.grid
        bins = np.arange(rows[0] // grid.rows_per_bin, rows[-1] // grid.rows_per_bin + 1)
        bin_rows = bins * grid.rows_per_bin + np.arange(grid.rows_per_bin)[:, None]
        means = average_or_nan(self._buffer.read_targets(bin_rows))
        self._profile.write(grid.convert_to_local(bins * grid.bin_s) // grid.bin_s, means)

    def _is_refresh_due(self, previous_row: int, oldest_row: int) -> bool:
        """A live feed refreshes the statistics once per bin, in a row that differs by site."""
        rows_per_bin, offset = self.grid.rows_per_bin, self._refresh_offset
        return (
            rows_per_bin == 1
            or self._profile.is_wholly_outdated()
            or oldest_row < previous_row - STALE_AFTER_S // self.grid.interval_s
            or (self._buffer.latest_row + offset) // rows_per_bin
            > (previous_row + offset) // rows_per_bin
            or bool(self._profile.observed_days.max() < WARM_UP_DAYS)
        )

    def _refresh_statistics(self) -> None:
        if not self._needs_refresh:
            return
        self._needs_refresh = False
        self._profile.refresh()
        # A fixed sample of the ring keeps the means steady; the newest row covers a new site.
        capacity, latest_row = self._buffer.capacity, self._buffer.latest_row
        indices = np.arange(COVARIATE_SAMPLE_COUNT) * capacity // COVARIATE_SAMPLE_COUNT
        ages = np.append((latest_row - indices) % capacity, 0)
        codes = self._buffer.read_covariates(latest_row - ages)
        counts = np.maximum((codes > 0).sum(axis=0, dtype=np.float32), 1)
        self._covariate_means = codes.sum(axis=0, dtype=np.float32) / counts
