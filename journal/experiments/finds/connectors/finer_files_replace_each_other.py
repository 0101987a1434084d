"""QB2: Two files with other values for the same rows are refused only if no rows are summed."""

from support import IS_CONTROL, format_csv, get_past_time, run_cases


def import_file_per_direction(region):
    site = region.create_site(interval_s=60 if IS_CONTROL else 300)
    start, paths = get_past_time(7200), []
    for name, base in (("north", 30), ("south", 10)):
        flows = {(start + 60 * index, "a"): base + index % 3 for index in range(60)}
        paths.append(region.write_file(f"{name}.csv", format_csv(flows)))
    result, flows = site.import_files(*paths), site.export_flows()
    return bool(flows), (
        f"exit status {result.returncode}, {sum(flows.values()):g} of 2520 vehicles stored; "
        f"{(result.stderr or result.stdout).splitlines()[-1][-200:]}"
    )


run_cases(import_file_per_direction)
