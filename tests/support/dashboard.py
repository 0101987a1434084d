"""A site with an archive and a forecast behind the test API, for the dashboard's tests."""

from dataclasses import replace

import msgspec
import numpy as np

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.site_history import SiteHistory
from splitcast.region.detector_details import DetectorDetails, write_detector_details
from splitcast.region.manifest import Link
from splitcast.settings.annotations import read_annotations
from tests.support.api import DETECTOR_IDS, build_forecast
from tests.support.archive import ArchivingSite

ORIGIN = 1_704_699_060  # 08:31 in Amsterdam
MARKUP = '<b>"süd"</b> &amp; 100%,+#'


def set_parameters(backend, **changes):
    """Move the site to Amsterdam, with an empty history."""
    manifest = backend.configuration.manifest
    changes = {"time_zone": "Europe/Amsterdam"} | changes
    parameters = msgspec.structs.replace(manifest.parameters, **changes)
    manifest = msgspec.structs.replace(manifest, parameters=parameters)
    backend.configuration = replace(backend.configuration, manifest=manifest)
    backend.history = SiteHistory(parameters, DETECTOR_IDS)


def prepare_site(api):
    """Detector b is forecast at 40% of typical; its earlier forecasts were 40 vehicles a minute."""
    backend = api.backend
    set_parameters(backend)
    manifest = msgspec.structs.replace(
        backend.configuration.manifest,
        coordinates={key: (52, 5 + index / 100) for index, key in enumerate(DETECTOR_IDS)},
        links=(Link("a", "b", 700),),
    )
    backend.configuration = replace(backend.configuration, manifest=manifest)
    details = {"b": DetectorDetails("Ring north", 2, 4000.0)}
    write_detector_details(backend.configuration.directory, details, DETECTOR_IDS)
    site = ArchivingSite(backend.configuration, backend.history)
    site.add_readings(ORIGIN - 3600, np.tile([17, 19, 18, 16, 20], 12))
    for minute in range(-30, 0):
        flags = {"stuck": ["b"]} if minute < -10 else {}
        site.record_forecast(ORIGIN + 60 * minute, 40, write=minute == -1, detector_flags=flags)
    site.recorder.close_store()
    values = np.float32([[21, 21, 60], [16, 16, 16], [0.3, 0.3, 0.3]])
    backend.forecast = build_forecast(
        values=values,
        typical=np.float32([[20] * 3, [40] * 3, [0.1] * 3]),
        lower=values * 0.9,
        upper=values * 1.1,
        speed=np.full((3, 3), 88, np.float32),
    )
    backend.status.latest_reading = ORIGIN - 60
    backend.status.problem_details = []
    scheme = "https" if api.certificate_path else "http"
    return f"{scheme}://127.0.0.1:{backend.configuration.settings.api_port}/"


def hover_chart(page, minutes_from_origin):
    box = page.locator(".u-over").bounding_box()
    x = box["x"] + box["width"] * (180 + minutes_from_origin) / 243
    page.mouse.move(x, box["y"] + box["height"] / 2)


def click_button(parent, name):
    parent.get_by_role("button", name=name, exact=True).click()


def list_periods(api):
    annotations = read_annotations(api.backend.configuration.directory)
    return [(item.kind, item.detectors, item.start, item.end) for item in annotations]


def apply_annotations(backend, forecast):
    """Serve what a site would serve for the model's `forecast` under the stored annotations."""
    backend.history.set_annotations(read_annotations(backend.configuration.directory))
    model = Estimates(forecast.values, forecast.lower, forecast.upper, forecast.speed)
    adjusted = adjust_forecasts(backend.history.blocks[0], ORIGIN, model, is_shared=False)
    changes = adjusted.estimates._asdict() | {
        "detector_flags": adjusted.detector_flags,
        "closed": adjusted.closed,
    }
    backend.forecast = replace(forecast, **changes)
