"""QB10: Beside a mapping, options such as --flow-unit and --quality-column have no effect."""

from support import IS_CONTROL, format_mapping, format_time, get_past_time, run_cases


def import_with_options(region):
    site, start = region.create_site(), get_past_time(7200)
    text = f"id,time,count,state\na,{format_time(start)},1200,1\nb,{format_time(start)},0,2\n"
    mapping = "--mapping", region.write_file("map.toml", format_mapping("csv"))
    options = "--flow-unit", "veh/h", "--quality-column", "state", "--valid-quality", 1
    result = site.import_files(
        region.write_file("a.csv", text), *options, *mapping[IS_CONTROL * 2 :]
    )
    flows = list(site.export_flows().values())
    return flows and flows != [20], f"exit status {result.returncode}, flows {flows} for [20]"


run_cases(import_with_options)
