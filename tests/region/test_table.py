import pytest

from splitcast.errors import InputError
from splitcast.region.table import escape_formula, parse_number, parse_table, unescape_formula
from splitcast.system.files import decode_text


def read_rows(text):
    table = parse_table(text, "t.csv", {"detector_id", "flow"}.issubset, "detector_id and flow")
    return list(table.iterate_rows())


@pytest.mark.parametrize(
    "text",
    [
        "detector_id,flow\n007,1\nb,2\n",
        "\ufeffDetector ID;FLOW\r\n007;1\r\nb;2",
        "DetectorId\tflow\r007\t1\rb\t2\r",
        "Counts, March\n\ndetector_id|flow\n\n007|1\n|\nb|2\n\n",
        'sep=,\n"detector_id", "flow"\n "007" , 1\nb, "2"\n',
        "detector_id,flow\n007,1\ndetector_id,flow\nb,2\n",
    ],
)
def test_saved_forms_give_the_same_rows(text):
    rows = read_rows(decode_text(text.encode(), "t.csv"))
    assert [cells for _, cells in rows] == [["007", "1"], ["b", "2"]]


def test_line_numbers_count_skipped_lines_and_short_rows_are_padded():
    assert read_rows("title\ndetector_id,flow\n\na\n") == [(4, ["a", ""])]


@pytest.mark.parametrize("text", ["", "a,1\n", "x" * 200_000], ids=["empty", "data", "oversized"])
def test_missing_header_names_the_expected_columns(text):
    with pytest.raises(InputError, match="no header row with detector_id and flow"):
        read_rows(text)


def test_other_encodings_are_rejected():
    with pytest.raises(InputError, match="save it as UTF-8"):
        decode_text("Köln".encode("cp1252"), "t.csv")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("1.234", 1.234),
        ("12,5", 12.5),
        ("0,125", 0.125),
        ("1.234,5", 1234.5),
        ("1,234.5", 1234.5),
        ("1 234", 1234),
        ("-1e3", -1000),
    ],
)
def test_number_formats(text, expected):
    assert parse_number(text) == expected


@pytest.mark.parametrize(
    ("text", "cause"), [("1,234", "ambiguous"), ("inf", "finite"), ("", "finite")]
)
def test_invalid_numbers(text, cause):
    with pytest.raises(ValueError, match=cause):
        parse_number(text)


@pytest.mark.parametrize("text", ["=1", "'=1", "\t=1", "\r@a", " +1"])
def test_formula_is_escaped_after_whitespace_too(text):
    assert escape_formula(text).startswith(f"'{text[0]}")
    assert unescape_formula(escape_formula(text)) == unescape_formula(f"'{text}") == text


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("x;=1", "x;'=1"),
        ("x;'=1", "x;''=1"),
        ('x;"=1', "x;'\"=1"),
        ("x\n@a\t+1", "x\n'@a\t'+1"),
        ("x; y=1", "x; y=1"),
    ],
)
def test_formula_is_escaped_after_another_delimiter(text, expected):
    assert (escape_formula(text), unescape_formula(expected)) == (expected, text)
