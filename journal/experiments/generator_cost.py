"""The load generator's CPU time per request, against nginx with fixed tags and values.

PYTHONPATH=. python journal/experiments/generator_cost.py (equal | hub | national) RATE PROCESSES
"""

import json
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.reference_load.national.layout import generate_layout, plan_requests
from splitcast.simulation.topology import generate_topology
from verification.latency import build_histogram, summarize_histogram
from verification.load_generator import runner
from verification.record import read_requests
from verification.region import Region, Site

BASE_PORT, VALUES = 4000, "[21.43,23.07,19.85]"
CONFIGURATION = """
daemon off; user root; worker_processes 4; pid nginx.pid; worker_rlimit_nofile 20000;
events {{ worker_connections 18000; }}
http {{
    access_log off; keepalive_requests 1000000000; keepalive_timeout 600; open_file_cache max=500;
    client_header_timeout 600; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
    uwsgi_temp_path .; scgi_temp_path .; root .;
    ssl_protocols TLSv1.3; ssl_certificate certificate.pem; ssl_certificate_key key.pem;
    map $arg_detectors $entries {{ {patterns} }}
    {servers}
}}
"""


def write_configuration(directory: Path, sites: list[Site]) -> None:
    servers, patterns = [], []
    for count in range(1, 6):
        entries = ",".join(f'"${index + 1}":{VALUES}' for index in range(count))
        patterns.append(f"\"~^{','.join(['([^,]+)'] * count)}$\" '{entries}';")
    for index, site in enumerate(sites):
        tags = {"site_id": site.site_id, "step": 48213, "mode": "joint"}
        tags |= {"neighbor_steps": dict.fromkeys(site.neighbors, 48212), "missing_neighbors": []}
        tags |= dict.fromkeys(["origin", "latest_reading"], "2027-01-08T07:31:00Z")
        tags |= {"unit": "vehicles/interval", "interval_s": 60, "horizons_min": [15, 30, 60]}
        head = json.dumps(tags, separators=(",", ":"))[:-1] + ',"detector_flags":%s,"forecasts":{'
        flags = json.dumps({"missing": site.detectors[::3]}, separators=(",", ":"))
        entries = ",".join(f'"{key}":{VALUES}' for key in site.detectors)
        (directory / site.site_id).write_text(head % flags + entries + "}}")
        servers.append(
            f"server {{ listen 127.0.0.1:{BASE_PORT + index} ssl reuseport backlog=4096;"
            f" location / {{ if ($arg_detectors) {{ return 200 '{head % '{}'}$entries}}}}'; }}"
            f" try_files /{site.site_id} =404; }} }}"
        )
    text = CONFIGURATION.format(patterns=" ".join(patterns), servers="\n".join(servers))
    (directory / "nginx.conf").write_text(text)
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
    command += " -keyout key.pem -out certificate.pem"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)


def main(kind: str, rate: float, process_count: int) -> None:
    layout = generate_layout(400, 1, 0)
    topology = generate_topology(400, 0) if kind == "equal" else layout.topology
    sites = []
    for index, key in enumerate([layout.hub_id] if kind == "hub" else topology.site_detectors):
        url = f"https://127.0.0.1:{BASE_PORT + index}"
        members = list(topology.site_neighbors[key]), list(topology.site_detectors[key])
        sites.append(Site(key, url, "token", "", *members, "", None))
    fields = {"subset_fraction": 0.99, "connection_count": 20_000} if kind == "hub" else {}
    workload = runner.Workload(rate, 8, process_count=process_count, **fields)
    loads = [plan_requests(layout, workload, {})] if kind == "national" else []
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_configuration(directory, sites)
        command = ["nginx", "-p", name, "-c", "nginx.conf", "-e", "stderr"]
        with subprocess.Popen(command) as nginx:
            try:
                time.sleep(2)
                region = Region(sites, 0, 0.5, 60)
                with runner.generate_load(region, workload, directory / "record", *loads) as load:
                    print("sending", *(process.pid for process in load.processes), flush=True)
                    summaries = [json.loads(process.stdout.read()) for process in load.processes]
            finally:
                nginx.terminate()
        latency = summarize_histogram(build_histogram(read_requests(directory / "record")))
    count = sum(summary["request_count"] for summary in summaries)
    utilizations = [summary["cpu_utilization"] for summary in summaries]
    print(
        f"{kind}: {1e6 * sum(utilizations) * workload.duration_s / count:.1f} us per request,",
        f"late {sum(summary['late_count'] for summary in summaries) / count:.2%},",
        f"utilization {utilizations},",
        {key: latency[key] for key in ("request_count", "error_count", "defect_count", "p99_ms")},
    )


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]), int(sys.argv[3]))
