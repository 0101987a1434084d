"""QB9: In XML of over 2 MiB, the documented period_index restarts at each block's boundary."""

from support import IS_CONTROL, format_mapping, format_time, get_past_time, run_cases

DETECTOR_IDS, COUNT = [f"d{index}" for index in range(150)], 1440


def import_arrays(region):
    detector_ids = DETECTOR_IDS[:50] if IS_CONTROL else DETECTOR_IDS
    site, start = region.create_site(detector_ids), get_past_time(2 * 86_400)
    expected = {(start + 60 * i, key): i // 24 for key in detector_ids for i in range(COUNT)}
    counts = "".join(f"<count>{index // 24}</count>\n" for index in range(COUNT))
    series = (
        f'<series id="{x}" start="{format_time(start)}">{counts}</series>' for x in detector_ids
    )
    path = region.write_file("day.xml", f"<data>{''.join(series)}</data>")
    mapping = format_mapping(
        "xml",
        records="//count",
        detector="../@id",
        time="../@start",
        period_index="count(preceding-sibling::*)",
        value=".",
    )
    result = site.import_files(path, "--mapping", region.write_file("map.toml", mapping))
    flows = site.export_flows()
    wrong_count = sum(flow != expected.get(cell) for cell, flow in flows.items())
    return flows and flows != expected, (
        f"{path.stat().st_size:,} bytes, exit status {result.returncode}, {wrong_count} wrong and "
        f"{len(expected) - len(flows)} missing; {result.stdout.splitlines()[0].rpartition(': ')[2]}"
    )


run_cases(import_arrays)
