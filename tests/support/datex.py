"""DATEX II documents that are valid against the published schemas of versions 2.3 and 3.5."""

from typing import NamedTuple

from tests.support.readings import parse_body

TIME = "2024-03-14T08:00:00Z"
ANY_VEHICLE = "<c:vehicleType>anyVehicle</c:vehicleType>"
SHORT_VEHICLES = (
    "<c:lengthCharacteristic><c:comparisonOperator>lessThan</c:comparisonOperator>"
    "<c:vehicleLength>5.6</c:vehicleLength></c:lengthCharacteristic>"
)
MEANS = {
    "Flow": ("vehicleFlow", "vehicleFlowRate"),
    "Speed": ("averageVehicleSpeed", "speed"),
    "Concentration": ("occupancy", "percentage"),
}
TOTAL = "allLanesCompleteCarriageway"
IDENTIFIER = "<c:country>nl</c:country><c:nationalIdentifier>test</c:nationalIdentifier>"
INSTANCE_NAMESPACE = 'xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"'


class Value(NamedTuple):
    """An index of the measurement site "a": its entry in the site table, and its measured data."""

    kind: str  # a key of MEANS
    number: float | None  # None is a dataError
    lanes: tuple = (1,)  # numbers, or TOTAL
    vehicles: str = ANY_VEHICLE
    period_s: int = 60
    method: str = ""  # of version 3
    content: str | None = None  # of <basicData>, where {} is the measured mean
    prefix: str = ""  # the elements before <basicData>


def format_element(tag, content):
    return f"<{tag}>{content}</{tag}>" if content != "" else ""


def format_time(version, minute=0, meaning="", tag="measurementOrCalculationTime"):
    time = f"2024-03-14T08:0{minute}:00Z"
    if version == 3:
        time = format_element("timeMeaning", meaning) + format_element("timeValue", time)
    return format_element(tag, time)


def format_site_table(version, values):
    tag, entries = "measurementSpecificCharacteristics", ""
    for index, value in enumerate(values):
        lanes = "".join(_format_lane(version, lane) for lane in value.lanes)
        subject = format_element("specificMeasurementValueType", f"traffic{value.kind}")
        subject += format_element("specificVehicleCharacteristics", value.vehicles)
        content = format_element("computationMethod", value.method)
        content += format_element("period", value.period_s)
        content += lanes + subject if version == 2 else subject + lanes
        entries += f'<{tag} index="{index}">{format_element(tag, content)}</{tag}>'
    tag = "measurementSiteRecord" if version == 2 else "measurementSite"
    return _format_publication(
        version,
        "MeasurementSiteTablePublication",
        f'{_format_header()}<measurementSiteTable id="t" version="1"><{tag} id="a" version="3">'
        f'{entries}<measurementSiteLocation xsi:type="l:ItineraryByReference">'
        f"{_format_itinerary(version)}</measurementSiteLocation></{tag}></measurementSiteTable>",
    )


def format_measured_data(version, values, default_time=(0, ""), record_version=3):
    tag, entries = "measuredValue" if version == 2 else "physicalQuantity", ""
    for index, value in enumerate(values):
        outer, inner = MEANS[value.kind]
        number = format_element("c:dataError", "true" if value.number is None else "")
        mean = format_element(outer, number + format_element(f"c:{inner}", value.number or 0))
        content = mean if value.content is None else value.content.format(mean)
        attribute = ' xsi:type="SinglePhysicalQuantity"' if version == 3 else ""
        entries += (
            f'<{tag} index="{index}"><{tag}{attribute}>{value.prefix}'
            f'<basicData xsi:type="Traffic{value.kind}">{content}</basicData></{tag}></{tag}>'
        )
    time = format_time(version, *default_time, tag="measurementTimeDefault")
    prefix, site_class = (
        ("", "MeasurementSiteRecord") if version == 2 else ("roa:", "MeasurementSite")
    )
    return _format_publication(
        version,
        "MeasuredDataPublication",
        '<measurementSiteTableReference id="t" version="1" '
        f'targetClass="{prefix}MeasurementSiteTable"/>{_format_header()}<siteMeasurements>'
        f'<measurementSiteReference id="a" version="{record_version}" '
        f'targetClass="{prefix}{site_class}"/>'
        f"{time + entries if version == 2 else entries + time}</siteMeasurements>",
    )


def parse_datex(version, values, default_time=(0, ""), record_version=3, **query):
    """Parse a multipart request with the measured data and the site table."""
    data = format_measured_data(version, values, default_time, record_version)
    parts = [
        f'--boundary\r\nContent-Disposition: form-data; name="file"\r\n\r\n{content}\r\n'
        for content in (data, format_site_table(version, values))
    ]
    body = "".join(parts) + "--boundary--\r\n"
    return parse_body(body, "multipart/form-data; boundary=boundary", **query)


def _format_lane(version, lane):
    if version == 2:
        return format_element("specificLane", TOTAL if lane == TOTAL else f"lane{lane}")
    tag = "l:laneUsage" if lane == TOTAL else "l:laneNumber"
    return format_element("specificLane", format_element(tag, lane))


def _format_itinerary(version):
    prefix = "loc:" if version == 3 else ""
    return (
        '<l:predefinedItineraryReference id="i" version="1" '
        f'targetClass="{prefix}PredefinedItinerary"/>'
    )


def _format_header():
    return (
        "<headerInformation><c:confidentiality>noRestriction</c:confidentiality>"
        "<c:informationStatus>real</c:informationStatus></headerInformation>"
    )


def _format_publication(version, kind, content):
    """Version 2 has one namespace, so there the prefixes c and l are aliases of it."""
    content = (
        f"<c:publicationTime>{TIME}</c:publicationTime>"
        f"<c:publicationCreator>{IDENTIFIER}</c:publicationCreator>{content}"
    )
    if version == 2:
        uri = "http://datex2.eu/schema/2/2_0"
        return (
            f'<d2LogicalModel xmlns="{uri}" xmlns:c="{uri}" xmlns:l="{uri}" {INSTANCE_NAMESPACE} '
            f'modelBaseVersion="2"><exchange><supplierIdentification>{IDENTIFIER}'
            f'</supplierIdentification></exchange><payloadPublication xsi:type="{kind}" lang="en">'
            f"{content}</payloadPublication></d2LogicalModel>"
        )
    uri = "http://datex2.eu/schema/3"
    return (
        f'<d:payload xmlns="{uri}/roadTrafficData" xmlns:d="{uri}/d2Payload" '
        f'xmlns:c="{uri}/common" xmlns:l="{uri}/locationReferencing" {INSTANCE_NAMESPACE} '
        f'xsi:type="{kind}" lang="en" modelBaseVersion="3">{content}</d:payload>'
    )
