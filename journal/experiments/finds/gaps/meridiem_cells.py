"""QT14: some cells of a column "AM/PM" are ignored. In the control, each is AM or PM."""

from datetime import UTC, datetime

from support import base, run_selected_cases


def check_cells(region, format_cell):
    site, day = region.create_site("a", interval_s=900), base.get_past_time(2 * 86_400, 86_400)
    flows, text = {(day + 900 * x, "a"): x for x in range(44, 56)}, ""
    for (timestamp, _), flow in flows.items():
        moment = datetime.fromtimestamp(timestamp, UTC)
        cell = f"{moment:%p}" if base.IS_CONTROL else format_cell(moment)
        text += f"{moment:%F,%-I:%M},{cell},a,{flow}\n"
    site.import_files(region.write_file("a.csv", "Date,Time,AM/PM,detector_id,flow\n" + text))
    count = len(site.export_flows().items() - flows.items())
    return count, f"{count} of {len(flows)} readings are stored at a wrong time"


def check_no_break_space(region):
    return check_cells(region, lambda x: "a.\xa0m." if x.hour < 12 else "p.\xa0m.")


def check_single_letter(region):
    return check_cells(region, lambda x: f"{x:%p}"[0])


def check_first_rows(region):
    return check_cells(region, lambda x: f"{x:%p}" * (x.minute == 0 and x.hour < 13))


run_selected_cases(check_no_break_space, check_single_letter, check_first_rows)
