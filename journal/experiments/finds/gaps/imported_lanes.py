"""QT7: an import that fills a hole lacks a lane, and is stored as the whole reading.

In the control, its times follow the stored ones.
"""

from support import base

OPTIONS = "--lane-column", "lane", "--lane-count", "all"


def check_backfill(region):
    def import_lanes(name, minutes, flows):
        times = [base.format_time(start + 60 * minute) for minute in minutes]
        rows = "".join(f"{t},a,{lane},{x}\n" for t in times for lane, x in flows.items())
        path = region.write_file(name, "time,station,lane,count\n" + rows)
        return site.import_files(path, *OPTIONS)

    site, start = region.create_site(), base.get_past_time(7200)
    import_lanes("1.csv", range(20), {1: 7, 2: 11})
    import_lanes("3.csv", range(40, 60), {1: 7, 2: 11})
    result = import_lanes("2.csv", range(60, 80) if base.IS_CONTROL else range(20, 40), {1: 7})
    count = sum(flow != 18 for flow in site.export_flows().values())
    return count, f"{count} readings lack a lane; {(result.stdout + result.stderr)[-200:]!r}"


base.run_cases(check_backfill)
