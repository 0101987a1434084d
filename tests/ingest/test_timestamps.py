import pytest

from splitcast.errors import InputError
from tests.support.readings import START, parse_body


def parse_times(*texts, **query):
    rows = "".join(f'"{text}",a,1\n' for text in texts)
    return parse_body(f"timestamp,detector_id,flow\n{rows}", time_zone="Europe/Berlin", **query)


@pytest.mark.parametrize(
    "text",
    [
        "2024-03-14T08:00:00.000Z",
        "2024-03-14T13:30+05:30",
        "2024-03-14 03:00:00 -0500",
        "2024-03-14 08:00:00 UTC",
        "2024-03-13 24:00-08:00",
        "2024-03-14 09:00",
        "2024/03/14 9:00",
        "14/03/2024 9:00",
        "3/14/24 9:00 AM",
        "3/14/2024 12:00 AM -08:00",
        "14.03.2024 09:00:00",
        "14-Mar-24 09:00",
        "Thu, March 14, 2024 9:00 am",
        "202403140900",
        "1710403200",
        "1710403200000",
        "45365.375",
    ],
)
def test_spellings_of_one_instant(text):
    assert parse_times(text).merge_blocks().timestamps.tolist() == [START]


def test_one_late_row_decides_the_date_order():
    parsed = parse_times(*["04/03/2024 9:00"] * 2000, "14/03/2024 9:00")
    assert parsed.merge_blocks().timestamps.tolist() == [START - 10 * 86_400, START]


@pytest.mark.parametrize(
    "texts", [["04/03/2024 9:00"], ["24-03-04 9:00"], ["14/03/2024 9:00", "03/15/2024 9:00"]]
)
def test_ambiguous_date_order_is_refused(texts):
    with pytest.raises(InputError, match=r"ambiguous date order.*--date-order"):
        parse_times(*texts)


@pytest.mark.parametrize(("date_order", "days"), [("dmy", -10), ("mdy", 20)])
def test_date_order_option(date_order, days):
    parsed = parse_times("04/03/2024 8:00Z", date_order=date_order)
    assert parsed.merge_blocks().timestamps.tolist() == [START + days * 86_400]


def test_daylight_saving_changes_reject_only_their_rows():
    parsed = parse_times(
        "2024-10-27 02:30", "2024-03-31 02:30", "2024-10-27 02:30+02:00", "2024-10-27 02:30+01:00"
    )
    assert parsed.merge_blocks().timestamps.tolist() == [1729989000, 1729992600]
    repeated, skipped = (rejection.message for rejection in sorted(parsed.findings.rejections))
    assert "occurs twice in Europe/Berlin because of a daylight-saving change" in repeated
    assert "does not exist in Europe/Berlin" in skipped
