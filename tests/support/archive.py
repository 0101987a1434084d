"""A recorder, a history and an archive for one site, driven without threads."""

from contextlib import closing
from dataclasses import replace

import msgspec
import numpy as np

from splitcast.archive.gain import build_gain_report
from splitcast.archive.queries import read_forecasts
from splitcast.archive.recorder import ForecastRecorder
from splitcast.archive.store import MAX_TIME, ArchiveStore
from splitcast.history.site_history import SiteHistory
from splitcast.region.manifest import Manifest, SiteEntry
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.settings.site_configuration import SiteConfiguration, SiteSettings
from tests.support.api import build_forecast

START = 1_704_067_200  # 2024-01-01T00:00:00Z


def build_configuration(directory, detector_ids=("a", "b"), **parameters):
    parameters = RegionParameters(region_id="r", seed=0, created_at=0, replay=True, **parameters)
    sites = {"s1": SiteEntry(detectors=detector_ids, neighbors=())}
    settings = SiteSettings(site_id="s1", peer_port=0, api_port=0, read_tokens=(), write_tokens=())
    manifest = Manifest(parameters=parameters, sites=sites, links=())
    return SiteConfiguration(directory, settings, manifest, {})


class ArchivingSite:
    def __init__(self, configuration, history=None):
        configuration.state_directory.mkdir(exist_ok=True)
        self.parameters = configuration.manifest.parameters
        self.detector_ids = configuration.manifest.sites["s1"].detectors
        self.history = history or SiteHistory(self.parameters, self.detector_ids)
        self.recorder = ForecastRecorder(configuration)

    def update_settings(self, **changes):
        configuration = self.recorder.configuration
        settings = msgspec.structs.replace(configuration.settings, **changes)
        self.recorder.configuration = replace(configuration, settings=settings)

    def add_readings(self, start, values):
        """`values` is [interval] for all detectors, or [interval, detector]."""
        values = np.float32(values).reshape(len(values), -1) * np.ones(len(self.detector_ids), "f4")
        timestamps = start + self.parameters.interval_s * np.arange(len(values))
        block = ReadingBlock(timestamps, self.detector_ids, {self.parameters.target: values})
        self.history.add_readings(block)

    def record_forecast(
        self, origin, values=20, fallback=30, write=True, fallback_congestion=None, **changes
    ):
        ones = np.ones((len(self.detector_ids), 3), np.float32)
        defaults = {
            "origin": origin,
            "latest_reading": origin - self.parameters.interval_s,
            "target": self.parameters.target,
            "interval_s": self.parameters.interval_s,
            "detector_ids": self.detector_ids,
            "values": ones * np.float32(values),
            "detector_flags": {},
        }
        forecast = build_forecast(**defaults | changes)
        local = replace(
            forecast, values=ones * np.float32(fallback), congestion=fallback_congestion
        )
        self.recorder.record_forecast(forecast, self.history, lambda: local)
        if write:
            self.recorder.write_pending()

    def open_store(self):
        directory = self.recorder.configuration.state_directory
        return closing(ArchiveStore(directory, self.parameters.unit))

    def read_forecasts(self, *arguments):
        with self.open_store() as store:
            return list(read_forecasts(store, 0, MAX_TIME, *arguments))

    def list_origins(self):
        return [int(entry.origin.timestamp()) for entry in self.read_forecasts()]

    def build_gain_report(self):
        with self.open_store() as store:
            return build_gain_report(store, self.recorder.configuration, MAX_TIME)
