"""A title's zone or unit is applied, ignored as that of a figure, or refused."""

import random
import re

import pytest

from splitcast.errors import InputError
from tests.support.readings import create_parameters, get_cells
from tests.support.tables import DAY, describe_refusal, parse_table

BERLIN = create_parameters(interval_s=900, time_zone="Europe/Berlin")
TABLE = "time,id,flow,speed / @ 09:00,a,360,50"
DAILY_TABLE, DAILY_FLOWS = "id,09:00,09:15 / a,1,2", {(0, "a"): 1, (15, "a"): 2}
UNCHANGED, IN_UTC, PER_HOUR, IN_MPH = (0, 360, 50), (60, 360, 50), (0, 90, 50), (0, 360, 80)
REMARK_XFAIL = pytest.mark.xfail(
    strict=True, raises=InputError, reason="IV8, IU3, IR5, LA7: it may be a statement"
)
OPTIONS = {"time_zone": "Europe/Berlin", "flow_unit": "veh/interval", "speed_unit": "km/h"}


def read_row(title, **options):
    """Return the minutes after START, the flow and the speed."""
    block = parse_table(f"{title} / {TABLE}", BERLIN, **options).merge_blocks()
    [((minutes, _), flow)] = get_cells(block).items()
    return minutes, flow, round(block.values["speed"].item())


@pytest.mark.parametrize(
    ("title", "expected"),
    [
        ("Timestamps exported in UTC for @", IN_UTC),
        ("Timestamps exported (UTC) for @", IN_UTC),
        ("Timestamps (exported in UTC)", IN_UTC),
        ('"Time zone";"UTC";;', IN_UTC),
        ("Time zone: (UTC) Coordinated Universal Time", IN_UTC),
        ("# flow_unit=veh/h", PER_HOUR),
        ("Site,4711,Units,veh/h,km/h", PER_HOUR),
        ("Speeds in mph, 30 mph limit", IN_MPH),
        ("Flows in veh/h and speeds in mph", (0, 90, 80)),
        ("Exported 2026-06-16 10:00 CEST (UTC+2)", UNCHANGED),
        ("Period,@,Exported,2026-06-16 10:00 UTC", UNCHANGED),
        ("Report generated on Tue, 2 Jul 2024 10:00:00 GMT", UNCHANGED),
        ("Unit: vehículos/min", (0, 5400, 50)),
        ("ADT: 12500", UNCHANGED),
        ("BRT corridor counts", UNCHANGED),
        ("Mst. 4711", UNCHANGED),
        ("Site TZ12", UNCHANGED),
        ("Vermont/U Street / Capaciteit: 1800 mvt/u", UNCHANGED),
        pytest.param(
            "MDT Traffic Data",
            UNCHANGED,
            marks=pytest.mark.xfail(strict=True, raises=InputError, reason="IW5: also a zone"),
        ),
        ("TU Berlin / Provo, UT / Unit: N/A", UNCHANGED),
        ("Fecha/Hora / Date/Heure / Operator: Bob/Tim / 5th/H NW", UNCHANGED),
        ("Unit: cars/vans / 1/4-Stundenwerte / Débit horaire max: 1200", UNCHANGED),
        ("Unit: Fzg/H", PER_HOUR),
        ("Unit: veh/h / ,N,S", PER_HOUR),
        ("Unit: veh/h,N", PER_HOUR),
        ("Flows in veh/h, not validated", PER_HOUR),
        ("Speeds rounded to 0.1 km/h", UNCHANGED),
        ("Unit: FZG/H", PER_HOUR),
        ("Imperial Highway", UNCHANGED),
        ("# generated_at: 2026-06-16T10:00:00Z", UNCHANGED),
        ("Speed limit - 30 mph", UNCHANGED),
        ("Fahrzeuge pro 15 Minuten", UNCHANGED),
        ("Vehicles per 15-minute interval", UNCHANGED),
        ("Verkehrsdaten Hauptstraße (West)", UNCHANGED),
        ("High Street-30 mph zone", UNCHANGED),
        ("MAIN ST WEST, 08:00-10:00", UNCHANGED),
    ],
)
def test_title_in_an_exact_form(title, expected):
    assert read_row(title) == expected


@pytest.mark.parametrize(
    ("title", "option"),
    [
        ("Traffic counts (export 2026-06-16 UTC)", "time_zone"),
        ("Traffic counts [export 2026-06-16 UTC]", "time_zone"),
        ("Traffic counts (extracted from UTC system)", "time_zone"),
        ("Timestamps (exported in UTC) / Europe/Berlin", "time_zone"),
        ("Times converted from UTC", "time_zone"),
        ("Local time (not UTC)", "time_zone"),
        ("Time zone: UTC, rows in local time", "time_zone"),
        ("Time zone,UTC,-5", "time_zone"),
        ("Survey, London time", "time_zone"),
        ("Time zone: GMT/BST", "time_zone"),
        ("Time zone: Eastern", "time_zone"),
        ("Times (Pacific Time)", "time_zone"),
        ("Time (-0500)", "time_zone"),
        ("Time range (+0000): 08:00 - 10:00", "time_zone"),
        ("Time [ET]", "time_zone"),
        ("Times shown are ADT", "time_zone"),
        ("time base: bst", "time_zone"),
        ("Report date (UTC): @", "time_zone"),
        ("Units: Imperial system", "speed_unit"),
        ("Unidad: veh/hora", "flow_unit"),
        ("Unit: Pkw/H", "flow_unit"),
        ("Eenheid: mvt/u", "flow_unit"),
        ("Unit: qux/quux", "flow_unit"),
        ("Débit horaire", "flow_unit"),
        ("Flow [1/h]", "flow_unit"),
        ("Speed unit: qux", "speed_unit"),
        ("Imperial lane speeds", "speed_unit"),
        ("Ora legale", "time_zone"),
        ("Detector 102: speeds in mph", "speed_unit"),
        ("Report date: 14.03.2024 09:00 UTC", "time_zone"),
        ("Times in UTC,False,Include totals,True", "time_zone"),
        ("Times in UTC,Disabled", "time_zone"),
        ("Speed (0.1 km/h)", "speed_unit"),
        ("Winterzeit: nein", "time_zone"),
        ("Times not in winter time", "time_zone"),
        ("Times in UTC,false", "time_zone"),
        ("Speeds in mph;No", "speed_unit"),
        ("Speeds in 0.1 km/h", "speed_unit"),
        ("Speed (km/h x 10)", "speed_unit"),
        ("Time base,ADT,4711", "time_zone"),
        ("Server - time zone: UTC", "time_zone"),
        ("Report date: @ 00:00 UTC", "time_zone"),
        ("Report date: @ 09:00 UTC", "time_zone"),
        ("Query time range (UTC): @ 08:00 - @ 10:00", "time_zone"),
        ("Times adjusted for DST / No", "time_zone"),
        ("Multiply by 4 to get flows in veh/h", "flow_unit"),
        ("Raw data: flows in veh/h", "flow_unit"),
        ("Main Street flows in veh/h / Morning,1200", "flow_unit"),
        ("Main Street flow (veh/h) / AM,PM / 1200,1100", "flow_unit"),
        ("Main Street, EST", "time_zone"),
        ("All times in WIB", "time_zone"),
        ("Remark " * 60 + ", times in UTC", "time_zone"),
        ("High Street-30 (mph)", "speed_unit"),
        ("Speed limit,30,Unit,mph", "speed_unit"),
        ("ramp_mph", "speed_unit"),
        ("Site 12 veh/h", "flow_unit"),
        ("Forecast flows in veh/h", "flow_unit"),
        ("Summary - flows in veh/h / Morning,1200", "flow_unit"),
        ("Average flow (veh/h),1 - 7 July", "flow_unit"),
        ("Hourly flow rates", "flow_unit"),
        ("Kfz pro Stunde", "flow_unit"),
    ],
)
def test_mention_needs_its_option(title, option):
    with pytest.raises(InputError, match=option.replace("_", "-")):
        read_row(title)
    assert read_row(title, **{option: OPTIONS[option]}) == UNCHANGED


@pytest.mark.parametrize("mention", ["UTC", "US/Eastern", "PST", "veh/h", "vph", "mph"])
def test_mention_beside_an_unknown_word_is_refused(mention):
    generator = random.Random(0)
    words = ["times", "flows", "speeds", "in", "exported", "capacity", "unit", "10:00", "30", "@"]
    for _ in range(200):
        before, after = (generator.sample(words, generator.randrange(4)) for _ in range(2))
        text = generator.choice(["qux {}", "qux ({})", "(qux {})", "qux: {}"]).format(mention)
        with pytest.raises(InputError, match="the title"):
            read_row(" ".join([*before, text, *after]))


@pytest.mark.parametrize(
    "title",
    [
        "Survey (UTC+1)",
        "Zeiten in MEZ",
        "Paris time",
        "Time zone: CET/CEST",
        "Time zone: Berlin",
        "Time zone: Central European Time",
        "Ramp km/h",
        "Snelheid in km/uur",
        "Heure d'hiver",
        "Winterzeit",
        "A4 counts per 15 min",
    ],
)
def test_mention_that_changes_no_reading_needs_no_option(title):
    assert read_row(title) == UNCHANGED


def test_stated_hour_is_not_stored_as_a_quarter_hour():
    assert "--source-interval" in describe_refusal(f"Einheit: Kfz/60 Minuten / {TABLE}")


def test_zone_mention_is_compared_at_each_date():
    text = f"Survey (UTC+1) / {TABLE} / 2024-03-31 09:00,a,360,50"
    assert "--time-zone" in describe_refusal(text, parameters=BERLIN)


@pytest.mark.parametrize(
    "table", ["time,id,flow / @T08:00Z,a,90", "time,id,flow,tz / @ 10:00,a,90,UTC+2"]
)
def test_rows_with_their_own_zone_settle_a_mention(table):
    parsed = parse_table(f"Export from SCOOT UTC / {table}", BERLIN)
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 90}


@pytest.mark.parametrize(
    "title",
    [
        "Unit: km/h",
        "Traffic speeds (km/h)",
        "Average speeds",
        "Average Speed Report",
        "Geschwindigkeiten",
        "Geschwindigkeit / Zählwerte 15.06.2026",
        "Traffic Flow Report / Parameter: Speed / Speed units: km/h",
        "Vitesse (km/h)",
        "Unit: km/h / ,N,S",
        "Unit: km/h / No",
        "Values in km/h, not validated",
        "Avg Speed / Counts for Main Street",
        "Average speed of vehicles",
        "Traffic Counter Speed Report",
        "Main Street - Avg Occ",
        "Traffic counts / Avg speed",
        "Count / Speed units: km/h",
        "Count site 12 / Speeds in km/h",
    ],
)
def test_wide_table_of_speeds_is_not_stored_as_flows(title):
    assert "--quantity" in describe_refusal(f"{title} / time,a / @ 08:00,88")


@pytest.mark.parametrize(
    "table",
    [f"Heure TU / {TABLE}", f"Jednostka: poj./godz. / {TABLE}", "Avg Speed / time,a / @ 08:00,88"],
)
def test_title_in_an_unknown_spelling_is_refused(table):
    with pytest.raises(InputError):
        parse_table(table, BERLIN)


@pytest.mark.parametrize("title", ["Ramp, EST", "Site 12 veh/h"])
def test_mention_in_a_later_title_rejects_its_table(title):
    parsed = parse_table(f"{TABLE} / {title} / {TABLE.replace(':00', ':15')}", BERLIN)
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 360}


@pytest.mark.parametrize(
    ("zone", "clock", "offset"),
    [("UTC", "13:30", "+530"), ("UTC", "04:00", "-400"), ("Asia/Tehran", "11:30", "+330")],
)
def test_offset_without_a_leading_zero(zone, clock, offset):
    parameters = create_parameters(interval_s=900, time_zone=zone)
    parsed = parse_table(f"time,id,flow,utc_offset / @ {clock},a,90,{offset}", parameters)
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 90}


@pytest.mark.parametrize("index", [0, 30, 60])
@pytest.mark.parametrize("padding", ["", ",,"])
@pytest.mark.parametrize(
    ("note", "option"),
    [
        ("Notes,All times in UTC", "time_zone"),
        ("Remark,(Times shown are UTC)", "time_zone"),
        ("Time zone: BST", "time_zone"),
        ("Remarque,Heures en UTC", "time_zone"),
        ("Eenheid: mvt/u", "flow_unit"),
        ("Note: Flow in veh/h", "flow_unit"),
        ("Flow in veh/h", "flow_unit"),
        ("Alle Werte in Kfz/h", "flow_unit"),
        ("Flows in veh/h", "flow_unit"),
    ],
)
def test_statement_below_the_header_needs_its_option(note, option, padding, index):
    rows = [f"@ {quarter // 4}:{quarter % 4 * 15:02},a,90" for quarter in range(60)]
    rows.insert(index, note + padding[note.count(",") :])
    text = " / ".join(["time,id,flow", *rows])
    with pytest.raises(InputError, match=option.replace("_", "-")):
        parse_table(text, BERLIN)
    assert parse_table(text, BERLIN, **{option: OPTIONS[option]}).accepted_count == 60


def test_export_time_below_the_header_is_not_applied():
    parsed = parse_table("time,id,flow / Exported 10:00 UTC / @ 09:00,a,90", BERLIN)
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 90}


def test_dates_settle_a_mention_in_a_later_title():
    text = f"{TABLE} / Ramp (CET) / {TABLE.replace(',a,', ',b,')}"
    assert parse_table(text, BERLIN).accepted_count == 2
    assert "--time-zone" in describe_refusal(text.replace("@", "2024-07-01"), parameters=BERLIN)


@pytest.mark.parametrize(
    "text",
    [
        "Local time (converted from UTC),id,flow / @ 09:00,a,90",
        "time,id,flow,tz / @ 09:00,a,90,local (not UTC)",
        "time,id,flow,zone / @ 09:00,a,90,EST / @ 09:15,a,90,NULL",
    ],
)
def test_ambiguous_zone_of_a_label_or_column_needs_the_option(text):
    assert "--time-zone" in describe_refusal(text, parameters=BERLIN)


@pytest.mark.parametrize(
    "label",
    [
        "Calibrated ",
        "Last service: ",
        "Calibrated: Sat ",
        "Firmware v2.1 ",
        "Site,Calibrated / 4,",
        "Site,Exported / 4,",
        "Calibrated: / ",
        "Calibrated,Sat,",
        "Status,Last calibration / OK,",
        "Site,Installed / Count station 12,",
        "Approved by County Council on ",
        "Site,Export date / Main Street,",
        "Calibrated in the workshop on ",
        "Kalibrointi ",
        "Site 4,Opened,",
        "Inspected by JS on ",
        "Kalibriert am ",
        pytest.param(
            "Huolto ",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="IN22: it equals the name of a site"
            ),
        ),
    ],
)
def test_unrelated_date_is_not_that_of_a_daily_table(label):
    text = f"{label}2024-01-20 / {DAILY_TABLE}"
    assert get_cells(parse_table(text, BERLIN, start=DAY).merge_blocks()) == DAILY_FLOWS
    assert re.search("--date-column.*--start", describe_refusal(text))


@pytest.mark.parametrize(
    "label",
    [
        "",
        "Main Street ",
        "Counted on ",
        "Ringsted ",
        "Vehicles detected on ",
        "Roadcount Limited ",
        "Calibrated,yes,Date,",
        "Service Road Thu ",
        "Calibrated counts ",
        "Software,Version 3.2 / Survey,",
        "Status,Validated / Counted on,",
        "Status,Checked / Date,",
        "Traffic Data Service / ",
        "Traffic Data Service,, / ",
        "Calibrated at site and counted on ",
    ],
)
def test_date_of_a_title_is_that_of_a_daily_table(label):
    assert get_cells(parse_table(f"{label}@ / {DAILY_TABLE}", BERLIN).merge_blocks()) == DAILY_FLOWS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IN23: it equals the name of a site")
def test_quantity_in_an_unknown_language_is_refused():
    assert describe_refusal("Keskinopeus / time,a / @ 08:00,88")


@pytest.mark.parametrize("title", ["Stundenwerte", "Kfz pro Stunde", "Eenheid: mvt/u"])
def test_hourly_unit_needs_no_option_for_hourly_rows(title):
    parsed = parse_table(f"{title} / {TABLE}", create_parameters(interval_s=3600))
    assert get_cells(parsed.merge_blocks()) == {(60, "a"): 360}


def test_header_of_a_summary_is_no_statement():
    assert parse_table(f"{TABLE} / Speed (mph),Count / 0-10,4", BERLIN).accepted_count == 1


@pytest.mark.parametrize(("title", "row_count"), [("Unit: veh/h", 1), ("Main Street", 2)])
def test_later_table_of_counts_inherits_no_rate(title, row_count):
    text = f"{title} / {TABLE} / Unit: vehicles / {TABLE.replace(':00', ':15')}"
    assert parse_table(text, BERLIN).accepted_count == row_count


@pytest.mark.parametrize(
    ("text", "row_count"),
    [
        (f"{TABLE} / Times are local (CET/CEST)", 1),
        ('time,id,flow,headway,units / @ 09:00,a,360,4,"veh/h, s"', 1),
        ("time,a (veh/15min) / @ 09:00,9 / Unit: vehicles / time,a (veh/15min) / @ 09:15,9", 2),
    ],
)
def test_consistent_remark_rejects_no_reading(text, row_count):
    assert parse_table(text, BERLIN).accepted_count == row_count


@pytest.mark.parametrize(
    "text",
    [
        "Volume report / Speed data - not recorded / time,a / @ 09:00,90",
        "OCC Traffic Data / time,a / @ 09:00,90",
        "Volume report / Speed data for this site is available / time,a / @ 09:00,90",
        pytest.param(
            "Report type: Volume / Speed units: km/h / time,a / @ 09:00,90", marks=REMARK_XFAIL
        ),
        pytest.param("Velocity Traffic Ltd / time,a / @ 09:00,90", marks=REMARK_XFAIL),
        pytest.param(f"{TABLE} / vph = vehicles per hour", marks=REMARK_XFAIL),
        pytest.param("Validated by manual count on @ / id,09:00,09:15 / a,1,", marks=REMARK_XFAIL),
        f"{TABLE} / Times adjusted for daylight saving",
        f"{TABLE} / Export timestamp: 2026-06-16 10:00 UTC",
        pytest.param(f"Report date: 2026-06-16 10:00 UTC / {TABLE}", marks=REMARK_XFAIL),
    ],
)
def test_remark_that_resembles_a_statement_needs_no_option(text):
    assert parse_table(text, BERLIN).accepted_count == 1


@pytest.mark.parametrize(
    ("text", "option"),
    [
        ("Count / Mean speed by lane / Speed units: km/h / time,a / @ 09:00,90", "--quantity"),
        (f"{TABLE} / Times adjusted for DST: No", "--time-zone"),
    ],
)
def test_statement_that_resembles_a_remark_needs_its_option(text, option):
    assert option in describe_refusal(text, parameters=BERLIN)


def test_unit_of_one_road_is_not_applied_to_another():
    text = f"Main Street: flows in veh/h / {TABLE} / High Street / {TABLE.replace(',a,', ',b,')}"
    assert "--flow-unit" in describe_refusal(text)


def test_start_with_an_offset_dates_no_daily_table():
    assert "--start YYYY-MM-DD" in describe_refusal(DAILY_TABLE, start=f"{DAY}T00:00+03:00")


@pytest.mark.parametrize(
    "text",
    [
        f"Site,Times in UTC / Main,No / {TABLE}",
        f"{TABLE} / Speeds in 0.1 km/h",
        f"Flows in veh/h / False / {TABLE}",
        f"Speed (km/h divided by 10) / {TABLE}",
        f"Counts in hundreds / {TABLE}",
        f"Speeds in 0.1 km/h (accuracy 0.5 km/h) / {TABLE}",
        f"{TABLE} / Volumes (x100)",
    ],
)
def test_qualified_statement_is_refused(text):
    assert describe_refusal(text, parameters=BERLIN)


@pytest.mark.parametrize(
    "title",
    [
        "Traffic counts / Speed data for Main Street",
        "Traffic counts / Occupancy - northbound",
        "Traffic counts / Parameter: Speed",
        "Average Occ",
        "Springfield speed data",
        "Snelheid A12",
    ],
)
def test_wide_table_of_another_quantity_is_not_stored_as_flows(title):
    assert describe_refusal(f"{title} / time,a / @ 08:00,88")


@pytest.mark.parametrize(
    "text", [f"Intensiteit A12 mvt/u / {TABLE}", f"{TABLE} / Flows on Main Street in veh/h"]
)
def test_rate_after_a_road_is_applied_or_refused(text):
    if not describe_refusal(text, parameters=BERLIN):
        assert get_cells(parse_table(text, BERLIN).merge_blocks()) == {(0, "a"): 90}


@pytest.mark.parametrize(
    "title",
    [
        "Speed limit: 30 mph",
        "Speed camera site 12",
        "High Speed Road",
        "Speed output: off",
        "Device: Speed Radar 2000",
        "All classes, all speeds",
        "No speed data",
        "Site,Speed / 12,50",
        "Volume and speed survey",
    ],
)
def test_other_meaning_of_speed_refuses_no_wide_table(title):
    assert parse_table(f"{title} / time,a / @ 08:00,88").accepted_count == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CZ3, IR7: it equals a figure")
@pytest.mark.parametrize("note", ["Telpunt 12 mvt/u", "Peak period flows in veh/h"])
def test_footer_that_resembles_a_figure_is_refused(note):
    assert describe_refusal(f"{TABLE} / {note}", parameters=BERLIN)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IR6, LA4: it resembles a remark")
@pytest.mark.parametrize(
    "text",
    [
        "Average speeds, missing values are blank / time,a / @ 08:00,88",
        "time,a / @ 08:00,88 / Table shows average speeds",
    ],
)
def test_heading_with_a_remark_is_refused(text):
    assert describe_refusal(text)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="IN23, IN25, IT8, CZ1: unknown form")
@pytest.mark.parametrize(
    "text",
    [
        f"{TABLE} / Data generated in UTC",
        f"Times in UTC,None / {TABLE}",
        f"Flows in veh/h,not applicable / {TABLE}",
        f"Times in UTC / No,Main / {TABLE}",
        f"Speed resolution: 0.1 km/h per digit / {TABLE}",
        "Speed output / time,a / @ 08:00,88",
    ],
)
def test_statement_in_an_unknown_form_is_refused(text):
    assert describe_refusal(text, parameters=BERLIN)


@pytest.mark.xfail(strict=True, raises=InputError, reason="LA7: it may be a statement")
@pytest.mark.parametrize(
    "text",
    [
        f"Software,Version 3.2 / Start time,@ / {DAILY_TABLE}",
        f",Traffic Data Service / ,@ / {DAILY_TABLE}",
        "Traffic counter with speed / time,a / @ 08:00,88",
        f"{TABLE} / veh/h = count x 4",
    ],
)
def test_ordinary_note_needs_no_option(text):
    assert parse_table(text, BERLIN).accepted_count


@pytest.mark.parametrize(
    "note",
    [
        "Values in veh/h: 0 = no data",
        "Speeds in mph: 85th percentile",
        "Speeds in mph (summary report)",
        "Flows in veh/h (see summary)",
    ],
)
def test_unit_before_a_legend_is_refused(note):
    assert describe_refusal(f"{TABLE} / {note}", parameters=BERLIN)


@pytest.mark.parametrize(
    "title", ["Speed Monitoring Data", "Occupancy monitoring", "Speed monitoring report"]
)
def test_monitoring_report_is_not_stored_as_flows(title):
    assert "--quantity" in describe_refusal(f"{title} / time,a / @ 08:00,88")
