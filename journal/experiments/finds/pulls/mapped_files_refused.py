"""QE8 to QE10, QE12: `site import --mapping` refuses rows that release 0.7.0 stores."""

from support import base, count_missing

START = base.get_past_time(3 * 86400, 86400)


def check_import(region, mapping, text, expected):
    site = region.create_site()
    paths = region.write_file("rows.dat", text), region.write_file("mapping.toml", mapping)
    result = site.import_files(paths[0], "--mapping", paths[1])
    count = count_missing(site, expected)
    return count, f"{count} of {len(expected)} readings missing; status {result.returncode}"


def reject_short_ranges(region):
    """QE8: the range of each minute ends 2 s early."""
    times, length_s = range(START, START + 2400, 60), 60 if base.IS_CONTROL else 58
    rows = (f"a,{base.format_time(t)}/{base.format_time(t + length_s)},5\n" for t in times)
    text, expected = "id,time,count\n" + "".join(rows), {(t, "a"): 5 for t in times}
    return check_import(region, base.format_mapping("csv"), text, expected)


def reject_detector_for_one_row(region):
    """QE9: the last row has no time."""
    times = range(START, START + 86400, 60)
    mapping = base.format_mapping("csv", lane="class", lane_count="all", absent_lanes="zero")
    rows = (f"a,{base.format_time(t)},{name},5\n" for t in times for name in ("car", "bus"))
    footer = "" if base.IS_CONTROL else "a,Total,car,7200\n"
    text = "id,time,class,count\n" + "".join(rows) + footer
    return check_import(region, mapping, text, {(t, "a"): 10 for t in times})


def refuse_large_document(region):
    """QE10: the mapping counts the lanes as docs/mappings.md advises."""
    times, count = (
        range(START - 66_000 * 60, START, 60),
        "4" if base.IS_CONTROL else "count(../lane)",
    )
    keys = {"detector": "../@id", "time": "../@time", "lane": "@n", "lane_count": count}
    mapping = base.format_mapping("xml", records="//lane", **keys)
    lanes = "".join(f'<lane n="{n}"><count>3</count><s>1</s><o>1</o></lane>' for n in range(4))
    text = "".join(f'<d id="a" time="{base.format_time(t)}">{lanes}</d>' for t in times)
    return check_import(region, mapping, f"<r>{text}</r>", {(t, "a"): 12 for t in times})


def take_rows_for_headers(region):
    """QE12: the title above the header is the station's id."""
    times, title = range(START, START + 2400, 60), "Counts" if base.IS_CONTROL else "a"
    rows = "".join(f"a,{base.format_time(t)},5\n" for t in times)
    mapping, text = "header_rows = 2\n" + base.format_mapping("csv"), f"{title},,\nid,time,count\n"
    return check_import(region, mapping, text + rows, {(t, "a"): 5 for t in times})


base.run_cases(
    reject_short_ranges, reject_detector_for_one_row, refuse_large_document, take_rows_for_headers
)
