"""A forecast as a DATEX II 3 ElaboratedDataPublication, whose values are marked as forecasts.

It has no <siteMeasurements>, so no DATEX II reader takes it for measured data.
"""

import math
import re
from html import escape
from time import gmtime, strftime

from splitcast.ipc.forecast_content import Content
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.schema.quantities import HORIZONS_MIN, METERS_PER_SECOND, Quantity
from splitcast.schema.time_grid import HOUR_S, compute_label_spans
from splitcast.server.forecast_formats import Fields, Frame, ResponseLayout, group_flags

INVALID_XML_PATTERN = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]")
UNKNOWN_COUNTRY = "ZZ"  # the schema requires a country, and a region states none
PREFIX = (
    '<?xml version="1.0" encoding="UTF-8"?>\n'
    '<d2:payload xmlns="http://datex2.eu/schema/3/roadTrafficData" '
    'xmlns:d2="http://datex2.eu/schema/3/d2Payload" xmlns:com="http://datex2.eu/schema/3/common" '
    'xmlns:loc="http://datex2.eu/schema/3/locationReferencing" '
    'xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" '
    'xsi:type="ElaboratedDataPublication" lang="en" modelBaseVersion="3">'
    "<com:publicationTime>{origin}</com:publicationTime><com:publicationCreator>"
    f"<com:country>{UNKNOWN_COUNTRY}</com:country>"
    "<com:nationalIdentifier>{site_id}</com:nationalIdentifier></com:publicationCreator>"
    '<com:_payloadPublicationExtension><tags xmlns="urn:splitcast:forecast" step="{step}" '
    'mode="{mode}">{neighbors}</tags></com:_payloadPublicationExtension>'
    "<forecastDefault>true</forecastDefault><headerInformation>"
    "<com:informationStatus>real</com:informationStatus></headerInformation>\n"
)
LOCATION = (
    '<physicalQuantity xsi:type="SinglePhysicalQuantity"><forecast>true</forecast>'
    '<pertinentLocation xsi:type="loc:LocationByReference">{}<loc:predefinedLocationReference '
    'targetClass="loc:PredefinedLocation" id="{}"/></pertinentLocation>'
)
POINT = (
    "<loc:coordinatesForDisplay><loc:latitude>{}</loc:latitude>"
    "<loc:longitude>{}</loc:longitude></loc:coordinatesForDisplay>"
)
PERIOD = (
    "<measurementOrCalculationTime><period><com:startOfPeriod>{}</com:startOfPeriod>"
    "<com:endOfPeriod>{}</com:endOfPeriod></period></measurementOrCalculationTime>"
)
FLAGS = (
    '<_singlePhysicalQuantityExtension><flags xmlns="urn:splitcast:forecast">{}</flags>'
    "</_singlePhysicalQuantityExtension>"
)
VALUES: dict[Quantity, tuple[str, str]] = {  # the type of <basicData>, and its value
    "flow": (
        "TrafficFlow",
        "<vehicleFlow><com:vehicleFlowRate>{:.0f}</com:vehicleFlowRate></vehicleFlow>",
    ),
    "speed": (
        "TrafficSpeed",
        "<averageVehicleSpeed><com:speed>{:.2f}</com:speed></averageVehicleSpeed>",
    ),
    "occupancy": (
        "TrafficConcentration",
        "<occupancy><com:percentage>{:.2f}</com:percentage></occupancy>",
    ),
}


class DatexLayout(ResponseLayout):
    """An entry has a <physicalQuantity> per quantity and horizon. An unknown one has no value."""

    content_type = b"application/xml"
    _origin: int | None = None

    def set_content(self, content: Content, digest: int) -> None:
        super().set_content(content, digest)
        if content.summary.origin != self._origin:  # each entry has its times
            self._origin = content.summary.origin
            self._discard_entries(list(range(len(self.entries))))

    def build_frame(self, forecast: ServedForecast, tags: bytes) -> Frame:
        summary = forecast.content.summary
        neighbors = [
            f'<neighbor id="{_escape_text(key)}" step="{step}"/>'
            for key, step in forecast.neighbor_steps.items()
        ]
        neighbors += [
            f'<missingNeighbor id="{_escape_text(x)}"/>' for x in summary.missing_neighbors
        ]
        prefix = PREFIX.format(
            origin=_format_time(summary.origin),
            site_id=_escape_text(summary.site_id),
            step=forecast.step,
            mode=summary.mode,
            neighbors="".join(neighbors),
        )
        return prefix.encode(), b"", b"</d2:payload>\n"

    def _encode_entries(self, index: int, positions: list[int], fields: Fields) -> None:
        summary = self.content.summary
        spans = dict(zip(HORIZONS_MIN, compute_label_spans(summary.interval_s), strict=True))
        periods = [
            PERIOD.format(*(_format_time(summary.origin + offset_s) for offset_s in spans[horizon]))
            for horizon in self._variant.horizons
        ]
        arrays = {"speed": fields["speed"]} if "speed" in fields else {}
        arrays = {summary.target: fields["forecast"]} | arrays
        values_by_name = {
            name: (arrays[name].astype(float) * self._get_factor(name)).tolist()
            for name in VALUES
            if name in arrays
        }
        flags = group_flags(self.block_flags[index])
        for row, position in enumerate(positions):
            detector_id = self._detectors.ids[position]
            point = self._detectors.coordinates.get(detector_id)
            location = LOCATION.format(
                POINT.format(*point) if point else "", _escape_text(detector_id)
            )
            extension = FLAGS.format(" ".join(flags[detector_id])) if detector_id in flags else ""
            self.entries[position] = "".join(
                f'{location}<basicData xsi:type="{VALUES[name][0]}">{period}'
                f"{'' if math.isnan(value) else VALUES[name][1].format(value)}"
                f"</basicData>{extension}</physicalQuantity>\n"
                for name, values in values_by_name.items()
                for period, value in zip(periods, values[row], strict=True)
            ).encode()

    def _get_factor(self, quantity: Quantity) -> float:
        """Return the factor to veh/h, km/h or percent, or NaN if the unit is unspecified."""
        if quantity == "flow":
            return HOUR_S / self.content.summary.interval_s
        if quantity == "speed":
            return 3.6 * METERS_PER_SECOND.get(self._detectors.speed_unit, math.nan)
        return {"fraction": 100, "percent": 1}.get(self._detectors.unit, math.nan)


def _format_time(timestamp: int) -> str:
    return strftime("%Y-%m-%dT%H:%M:%SZ", gmtime(timestamp))


def _escape_text(text: str) -> str:
    """An attribute keeps white space only as a character reference."""
    text = escape(INVALID_XML_PATTERN.sub("\ufffd", text))
    return re.sub("[\t\n\r]", lambda match: f"&#{ord(match[0])};", text)
