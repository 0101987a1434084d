import pytest

from splitcast.errors import InputError
from tests.support.datex import Value, format_measured_data, format_site_table
from tests.support.readings import get_causes, get_cells, parse_body, parse_paths

SUMO = """<?xml version="1.0"?><detector>
<interval begin="0.00" end="30.00" id="a" nVehContrib="1" flow="120" speed="10" occupancy="10"/>
<interval begin="0.00" end="30.00" id="b" nVehContrib="0" flow="0" speed="-1" nVehEntered="1"/>
<interval begin="30.00" end="60.00" id="a" nVehContrib="3" flow="360" speed="30" occupancy="40"/>
<interval begin="30.00" end="60.00" id="b" nVehContrib="0" flow="0" speed="-1"/>
<interval begin="60.00" end="90.00" id="a" nVehContrib="7" flow="840" speed="20"/>
</detector>"""


def test_sumo_counts_are_summed_per_minute(tmp_path):
    parsed = parse_body(SUMO, "application/xml", start="2024-03-14T08:00:00Z")
    [parts] = parsed.parts
    assert (parts.period_s, len(get_cells(parts.block))) == (30, 5)
    (tmp_path / "loops.xml").write_text(SUMO)
    [parsed] = parse_paths([tmp_path / "loops.xml"], start="2024-03-14T08:00:00Z")
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 4, (0, "b"): 0}
    assert get_cells(parsed.merge_blocks(), quantity="speed") == {(0, "a"): 90}
    assert get_cells(parsed.merge_blocks(), quantity="occupancy") == {(0, "a"): 0.25}
    assert get_causes(parsed) == {5: "incomplete"}


@pytest.mark.parametrize(
    ("body", "message"),
    [
        (SUMO, "--start"),
        (format_measured_data(2, [Value("Flow", 0)]), "needs its measurement site table"),
        (format_site_table(2, [Value("Flow", 0)]), "0 parts with readings"),
        ("<detector>", "not valid XML"),
        ('<!DOCTYPE a [<!ENTITY b "c">]><a>&b;</a>', "not valid XML"),
        ("<html/>", "no DATEX II"),
        (f"<a b='{'c' * 400_000}'/>", "longer than 262,144 bytes"),
        ("<a>" * 2_000_000, "deeper than 64 levels"),
    ],
    ids=range(8),
)
def test_unusable_xml_names_the_cause(body, message):
    with pytest.raises(InputError, match=message):
        parse_body(body, "application/xml")


def test_sumo_time_may_be_a_clock_time():
    body = '<a><interval begin="1:00:01:00" end="1:00:02:00.00" id="a" nVehContrib="4"/></a>'
    parsed = parse_body(body, start="2024-03-14T08:00:00Z")
    assert get_cells(parsed.merge_blocks()) == {(1441, "a"): 4}
