"""QY6: ISO times with a negative offset, beside a column `am_pm` of 0 and 1.

The control has a positive offset.
"""

from support import base


def check_negative_offset(region):
    site, day = region.create_site(), base.format_time(base.get_past_time(3 * 86_400))[:10]
    offset = "+05:00" if base.IS_CONTROL else "-05:00"
    rows = [f"{day}T{h:02}:{m:02}:00{offset},{h // 12},a,5\n" for h in range(24) for m in range(3)]
    path = region.write_file("counts.csv", "timestamp,am_pm,detector_id,flow\n" + "".join(rows))
    result = site.import_files(path)
    count = len(rows) - len(site.export_flows())
    return count, f"{count} of {len(rows)} readings are missing; exit status {result.returncode}"


base.run_cases(check_negative_offset)
