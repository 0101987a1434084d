"""A site's bounded, thread-safe window of readings, and the samples that it yields."""

import threading
import zlib
from collections.abc import Sequence

import numpy as np

from splitcast.history.arrays import Booleans, Floats, Integers
from splitcast.history.profile import Profile, find_stuck_at_zero
from splitcast.history.reading_buffer import (
    COVARIATES,
    ReadingBuffer,
    average_or_nan,
    average_usable,
)
from splitcast.history.time_grid import DAY_S, HOUR_S, TimeGrid
from splitcast.history.window import ANALOG_PAST_BINS, COVARIATE_BINS, PAST_BINS, LiveWindow, Window
from splitcast.region.manifest import RegionParameters
from splitcast.region.readings import ReadingBlock

COVARIATE_SAMPLE_COUNT = 499
STALE_AFTER_S = 900
WARM_UP_DAYS = 1.5


class LegacyHistory:
    """The last history_days of readings. One thread may write while others read."""

    def __init__(self, parameters: RegionParameters, detector_ids: Sequence[str]) -> None:
        self.parameters = parameters
        self.detector_ids = tuple(detector_ids)
        self.grid = TimeGrid(parameters)
        self.version = 0
        self.latest_timestamp: int | None = None
        self._columns = {detector_id: index for index, detector_id in enumerate(detector_ids)}
        self._buffer = ReadingBuffer(parameters, len(detector_ids))
        seed = zlib.crc32("".join(detector_ids).encode())
        self._profile = Profile(self.grid, parameters.history_days, len(detector_ids), seed)
        self._covariate_means: Floats = np.zeros((len(COVARIATES), len(detector_ids)), np.float32)
        past_rows = -1 - np.arange(PAST_BINS * self.grid.rows_per_bin).reshape(PAST_BINS, -1).T
        self._row_offsets = np.hstack([self.grid.label_rows, past_rows])[:, :, None]
        self._bin_offsets = np.concatenate([self.grid.label_bins, -1 - np.arange(PAST_BINS)])
        # The last stuck value of each detector, or NaN: its level if it has no usable reading.
        self._stuck_levels = np.full(len(detector_ids), np.nan, np.float32)
        self._needs_refresh = False
        self._refresh_delay_rows = seed % self.grid.rows_per_bin
        self._hour_bins = max(2, HOUR_S // self.grid.bin_s)
        self._live_window: tuple[object, LiveWindow] | None = None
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
            if not has_reading.all():
                has_reading |= np.isfinite(aligned[quantity]).any(axis=1)
        if not has_reading.any():
            return
        rows = block.timestamps[has_reading] // self.grid.interval_s
        if not has_reading.all():
            aligned = {name: values.compress(has_reading, 0) for name, values in aligned.items()}
        with self._lock:
            previous_row = self._buffer.latest_row
            if changed_rows := self._buffer.write(rows, aligned):
                self._update_profile(changed_rows)
                self._needs_refresh |= self._is_refresh_due(previous_row, rows)
                self.latest_timestamp = self._buffer.latest_row * self.grid.interval_s
                self.version += 1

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
        live, observed_days = self.read_live_window(origin), self._profile.observed_days
        masks = {
            "stale": live.is_stale,
            "stuck": np.isfinite(live.stuck_values),
            "warming_up": observed_days < min(WARM_UP_DAYS, self.parameters.history_days / 2),
        }
        return {
            flag: [self.detector_ids[index] for index in np.flatnonzero(mask)]
            for flag, mask in masks.items()
            if mask.any()
        }

    def read_live_window(self, origin: int) -> LiveWindow:
        """Return the window at origin: the same object until origin or the readings change."""
        key = (self.version, origin)
        entry = self._live_window  # read once, because another thread may replace it
        if entry is None or entry[0] != key:
            entry = self._live_window = key, self._build_live_window(origin)
        return entry[1]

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
            confidences = self._profile.read_confidences(local_times // DAY_S)
            mean, scale, code_means = self._profile.mean, self._profile.scale, self._covariate_means
        values, counts = average_usable(targets)
        validity = counts / grid.rows_per_bin
        last_hour = slice(len(grid.label_bins), len(grid.label_bins) + self._hour_bins)
        is_stuck_at_zero = has_profile & find_stuck_at_zero(
            values[last_hour], validity[last_hour], profiles[last_hour], grid.rows_per_bin
        )
        if is_stuck_at_zero.any():
            values *= ~is_stuck_at_zero
            validity *= ~is_stuck_at_zero
            codes *= ~is_stuck_at_zero[:, None]
        code_counts = (codes > 0).astype(np.float32).sum(axis=0)
        code_totals = codes.astype(np.float32).sum(axis=0) - code_counts * code_means
        return Window(
            labels=values[:-PAST_BINS],
            has_label=validity[:-PAST_BINS] > 0,
            values=values[-PAST_BINS:],
            validity=validity[-PAST_BINS:],
            covariates=code_totals / (code_counts + 1e-20),
            profile=profiles,
            has_profile=has_profile,
            profile_confidence=confidences * has_profile,
            is_stuck_at_zero=is_stuck_at_zero,
            analogs=analogs,
            analog_similarity=analog_similarity,
            trends=trends,
            day_fractions=(local_times % DAY_S / DAY_S).astype(np.float32),
            weekdays=grid.get_weekdays(local_times // DAY_S),
            mean=mean,
            scale=scale,
            grid=grid,
        )

    def _build_live_window(self, origin: int) -> LiveWindow:
        interval_s = self.grid.interval_s
        window = self.read_window(np.array([origin]))
        rows = origin // interval_s - 1 - np.arange(max(2, HOUR_S // interval_s))
        targets = self._read_targets(rows)  # [row, D] newest first
        present = np.isfinite(targets)
        newest = targets[present.argmax(axis=0), np.arange(targets.shape[1])]
        is_stuck = (newest < 0) | window.is_stuck_at_zero[0]
        is_stale = present[: max(2, STALE_AFTER_S // interval_s)].sum(axis=0) == 0
        return LiveWindow(window, np.where(is_stuck, np.abs(newest), np.nan), is_stale)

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
            is_only_stuck = (self._profile.observed_days == 0) & (self._stuck_levels > 0)
            levels = np.where(is_only_stuck, self._stuck_levels, self._profile.mean)
            np.copyto(profiles, levels, where=~has_profile)
        return profiles, has_profile

    def _update_profile(self, rows: range) -> None:
        """Rewrite the local-time bins that overlap rows."""
        grid = self.grid
        bins = np.arange(rows[0] // grid.rows_per_bin, rows[-1] // grid.rows_per_bin + 1)
        bin_rows = bins * grid.rows_per_bin + np.arange(grid.rows_per_bin)[:, None]
        targets = self._buffer.read_targets(bin_rows)
        lowest = np.fmin.reduce(np.fmin.reduce(targets))
        np.negative(lowest, out=self._stuck_levels, where=lowest < 0)
        means = average_or_nan(targets)
        self._profile.write(grid.convert_to_local(bins * grid.bin_s) // grid.bin_s, means)

    def _is_refresh_due(self, previous_row: int, written_rows: Integers) -> bool:
        """Trends read only complete blocks, so a live feed refreshes the statistics twice in each.

        That is in a block's last bin and, for late readings, in the next bin. A few corrected
        rows wait until then; an import does not.
        """
        grid, bins_per_block = self.grid, self._profile.bins_per_block
        rows = np.array([previous_row, self._buffer.latest_row]) - self._refresh_delay_rows
        previous_bin, latest_bin = (
            grid.convert_to_local(rows * grid.interval_s) // grid.bin_s
        ).tolist()
        is_block_end = (latest_bin + 1) // bins_per_block > previous_bin // bins_per_block
        return (
            (is_block_end and (latest_bin != previous_bin or grid.rows_per_bin == 1))
            or self._profile.is_wholly_outdated()
            or len(written_rows) * grid.interval_s > STALE_AFTER_S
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
