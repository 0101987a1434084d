"""QB3, QB4: A CSV mapping loses all rows after an unclosed quote, and ignores a later header."""

from support import IS_CONTROL, format_mapping, format_time, get_past_time, run_cases, wait_until

START = get_past_time(7200)


def format_table():
    names = ["Main St"] * 100
    names[3] = '"Old" Main St' if IS_CONTROL else '"Old Main St'
    rows = (f"a,{format_time(START + 60 * i)},{i % 20},{name}\n" for i, name in enumerate(names))
    return "id,time,count,name\n" + "".join(rows)


def import_unclosed_quote(region):
    site, mapping = region.create_site(), region.write_file("map.toml", format_mapping("csv"))
    result = site.import_files(region.write_file("a.csv", format_table()), "--mapping", mapping)
    count, report = len(site.export_flows()), result.stdout.splitlines()[0].rpartition(": ")[2]
    return count < 99, f"exit status {result.returncode}, '{report}', {count} of 100 stored"


def post_unclosed_quote(region):
    site, mapping = region.create_site(), region.write_file("map.toml", format_mapping("csv"))
    site.save_source("feed", "--mapping", mapping)
    site.start_and_wait()
    with site.create_client("write") as client:
        reply = client.post_readings(format_table().encode(), "text/csv", source="feed")
    return reply.accepted < 99, f"{reply.accepted} accepted and {reply.rejected_count} rejected"


def pull_unclosed_quote(region):
    site, mapping = region.create_site(), region.write_file("map.toml", format_mapping("csv"))
    path = region.write_file("incoming/a.csv", format_table())
    site.save_source("feed", "--directory", path.parent, "--mapping", mapping)
    site.start_and_wait()
    wait_until(site.export_flows, 30, "the source stores nothing")
    wait_until(lambda: len(site.export_flows()) == 100, 8)
    count = len(site.export_flows())
    return count < 99, f"{count} of 100 stored, problems {site.list_problems('source')}"


def import_reordered_header(region):
    site, mapping = region.create_site(), region.write_file("map.toml", format_mapping("csv"))
    header, cells = ("count,speed", "5,80") if IS_CONTROL else ("speed,count", "80,5")
    text = f"id,time,count,speed\na,{format_time(START)},5,80\n"
    text += f"id,time,{header}\na,{format_time(START + 60)},{cells}\n"
    result = site.import_files(region.write_file("a.csv", text), "--mapping", mapping)
    flows = list(site.export_flows().values())
    return 80 in flows, f"exit status {result.returncode}, flows {flows} for [5, 5]"


run_cases(import_unclosed_quote, post_unclosed_quote, pull_unclosed_quote, import_reordered_header)
