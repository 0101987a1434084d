"""The same readings in gzip, in JSON Lines, or with ids in another Unicode form."""

import gzip
import json
from unicodedata import normalize

import pytest

from splitcast.errors import InputError
from splitcast.ingest.request import MAX_DECOMPRESSED_BYTES
from tests.support.datex import Value, format_measured_data, format_site_table
from tests.support.readings import START, get_causes, get_cells, parse_body, parse_paths

ROWS = [{"timestamp": START, "detector_id": key, "flow": 7} for key in "ab"]
CELLS = {(0, "a"): 7, (0, "b"): 7}
LINES = [json.dumps(row) for row in ROWS]
CSV = f"timestamp,detector_id,flow\n{START},a,7\n{START},b,7\n"
FORM_TYPE = "multipart/form-data; boundary=boundary"


def encode_form(*parts):
    head = b'--boundary\r\nContent-Disposition: form-data; name="file"\r\n\r\n'
    return b"".join(head + part + b"\r\n" for part in parts) + b"--boundary--\r\n"


@pytest.mark.parametrize(
    ("text", "content_type"),
    [(CSV, "text/csv"), (json.dumps({"readings": ROWS}), "application/json")],
)
def test_gzipped_body_is_read(text, content_type):
    assert get_cells(parse_body(gzip.compress(text.encode()), content_type).merge_blocks()) == CELLS


def test_gzipped_parts_and_gzipped_form_are_read():
    values = [Value("Flow", 420)]
    parts = [format_measured_data(2, values).encode(), format_site_table(2, values).encode()]
    for body in (encode_form(*map(gzip.compress, parts)), gzip.compress(encode_form(*parts))):
        assert get_cells(parse_body(body, FORM_TYPE).merge_blocks()) == {(0, "a"): 7}


def test_decompressed_size_of_all_parts_is_bounded():
    half = gzip.compress(b"\n" * (MAX_DECOMPRESSED_BYTES // 2 + 1))
    for body, content_type in ((half * 1000, "text/csv"), (encode_form(half, half), FORM_TYPE)):
        with pytest.raises(InputError, match="exceeds 8388608 bytes when it is decompressed"):
            parse_body(body, content_type)


@pytest.mark.parametrize("end", [2, 20, -4])
def test_truncated_gzip_stores_nothing(end):
    with pytest.raises(InputError, match="not complete gzip data"):
        parse_body(gzip.compress(CSV.encode())[:end])


@pytest.mark.parametrize("separator", ["\n", "\r\n", "\n\n"])
def test_json_lines_are_read(tmp_path, separator):
    text = separator.join([*LINES, ""])
    (path := tmp_path / "readings.jsonl").write_bytes(text.encode("utf-8-sig"))
    for parsed in (parse_body(text, "application/x-ndjson"), *parse_paths([path])):
        assert (get_cells(parsed.merge_blocks()), get_causes(parsed)) == (CELLS, {})


def test_one_json_line_is_read():
    assert get_cells(parse_body(LINES[0]).merge_blocks()) == {(0, "a"): 7}


def test_invalid_json_line_rejects_only_its_row():
    parsed = parse_body("\n".join([LINES[0], "[]", LINES[1], LINES[1][:-2]]))
    assert get_cells(parsed.merge_blocks()) == CELLS
    assert get_causes(parsed) == {1: "malformed", 3: "malformed"}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('{"readings": []}\n{"readings": []}', "Extra data"),
        ('{"when": 1}\n{"when": 2}', "--timestamp-column"),
        (json.dumps({"timestamp": START, "rows": ROWS}), '"readings" is an array'),
        (LINES[0] + "\nx" * 300_000, "too many lines"),
    ],
    ids=range(4),
)
def test_unusable_json_names_the_cause(text, message):
    with pytest.raises(InputError, match=message):
        parse_body(text)


@pytest.mark.parametrize(("site_form", "input_form"), [("NFC", "NFD"), ("NFD", "NFC")])
def test_id_in_another_unicode_form_is_stored_as_the_site_spells_it(site_form, input_form):
    known, written = (normalize(form, "Töölö") for form in (site_form, input_form))
    for text in (
        f"timestamp,detector_id,flow\n{START},{written},7",
        f"timestamp,detector_id,flow\n{START},To\u0308\u00f6l\u00f6,7",
        f"timestamp,{written}\n{START},7",
    ):
        parsed = parse_body(text, detector_ids=[known, "b"])
        assert get_cells(parsed.merge_blocks()) == {(0, known): 7}


def test_ids_that_differ_only_in_their_unicode_form_stay_distinct():
    ids = [normalize(form, "Töölö") for form in ("NFC", "NFD")]
    text = f"timestamp,detector_id,flow\n{START},{ids[0]},1\n{START},{ids[1]},2"
    parsed = parse_body(text, detector_ids=ids)
    assert get_cells(parsed.merge_blocks()) == {(0, ids[0]): 1, (0, ids[1]): 2}
