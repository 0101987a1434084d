"""Tables that are written on one line, and workbooks."""

import io
import zipfile
from xml.sax.saxutils import escape

from splitcast.errors import InputError
from tests.support.readings import create_parameters, parse_body

QUARTER_HOURS = create_parameters(interval_s=900)
DAY = "2024-03-14"
NUMBER_FORMATS = {"general": 0, "percent": 10, "time": 20, "date": 22}
SCHEMAS = "http://schemas.openxmlformats.org"
RELATIONSHIPS = f"{SCHEMAS}/officeDocument/2006/relationships"


def parse_table(text, parameters=QUARTER_HOURS, **options):
    """Lines are separated by " / ", and "@" is the date."""
    body = text.replace(" / ", "\n").replace("@", DAY)
    return parse_body(body, parameters=parameters, **options)


def describe_refusal(text, **options):
    """Return the error or the rejections of a table of which no row may be accepted."""
    try:
        parsed = parse_table(text, **options)
    except InputError as error:
        return str(error)
    assert parsed.accepted_count == 0
    return " ".join(parsed.describe_rejections())


def create_workbook(sheets):
    """Return an .xlsx file. A cell is a text, a number, or a number and its NUMBER_FORMATS key."""
    files = {
        f"xl/sheet{index}.xml": _format_sheet(rows) for index, rows in enumerate(sheets.values())
    }
    targets = [("worksheet", name.removeprefix("xl/")) for name in files]
    names = "".join(f'<sheet name="{name}" r:id="r{index}"/>' for index, name in enumerate(sheets))
    styles = "".join(f'<xf numFmtId="{number}"/>' for number in NUMBER_FORMATS.values())
    files |= {
        "_rels/.rels": _format_relationships([("officeDocument", "xl/workbook.xml")]),
        "xl/_rels/workbook.xml.rels": _format_relationships(targets),
        "xl/workbook.xml": (
            f'<workbook xmlns:r="{RELATIONSHIPS}"><sheets>{names}</sheets></workbook>'
        ),
        "xl/styles.xml": f"<styleSheet><cellXfs>{styles}</cellXfs></styleSheet>",
    }
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def _format_relationships(targets):
    items = (
        f'<Relationship Id="r{index}" Type="{RELATIONSHIPS}/{kind}" Target="{target}"/>'
        for index, (kind, target) in enumerate(targets)
    )
    return f"<Relationships>{''.join(items)}</Relationships>"


def _format_sheet(rows):
    content = "".join(f"<row>{''.join(map(_format_cell, row))}</row>" for row in rows)
    return f"<worksheet><sheetData>{content}</sheetData></worksheet>"


def _format_cell(cell):
    if isinstance(cell, str):
        return f'<c t="inlineStr"><is><t>{escape(cell)}</t></is></c>'
    number, name = cell if isinstance(cell, tuple) else (cell, "general")
    return f'<c s="{list(NUMBER_FORMATS).index(name)}"><v>{number}</v></c>'
