"""QP11 and QP12, of rank 3. Arguments select cases."""

import json

from support import base, run_selected_cases


def check_last_millisecond(region):
    """QP11: `within` reads 07:00:59.999 as the minute from 07:01. The control has 07:00:59."""
    site, start = region.create_site(), base.get_past_time(600)
    text = base.format_time(start + 59).replace("Z", "Z" if base.IS_CONTROL else ".999Z")
    path = region.write_file("flows.json", json.dumps([{"id": "a", "time": text, "count": 3}]))
    mapping = region.write_file("map.toml", base.format_mapping("json", time_position="within"))
    site.import_files(path, "--mapping", mapping)
    ((timestamp, _),) = site.export_flows()
    return timestamp != start, f"{text} is stored at {base.format_time(timestamp)}"


def check_secret_with_space(region):
    """QP12: a redirect to another port spells the secret's space as "+". The control keeps %20."""
    paths = []

    def record_request(handler):
        paths.append(handler.path)
        base.send_response(handler, base.CSV_HEADER)

    def send_redirect(handler):
        path = handler.path if base.IS_CONTROL else handler.path.replace("%20", "+")
        base.send_response(handler, "", 302, [("Location", other_url + path)])

    other_url = region.start_http_server(record_request, base.PROXY_PORT)
    url = region.start_http_server(send_redirect) + "/?key={{key}}"
    secret = f"key={region.write_file('secret', 'two words')}"
    options = "--url", url, "--every", 1, "--secret", secret, "--dry-run"
    region.create_site().save_source("feed", *options, check=False)
    return paths, f"the other port got {paths}"


run_selected_cases(check_last_millisecond, check_secret_with_space)
