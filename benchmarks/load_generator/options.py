"""Command-line options for the fields of Workload."""

import click

from verification.load_generator.runner import Workload

WORKLOAD_OPTIONS = [
    ("--rate", "rate", "Requests per second."),
    ("--duration", "duration_s", "Seconds of load."),
    ("--zipf", "zipf_exponent", "Zipf exponent over sites; 0 is uniform."),
    ("--subset-fraction", "subset_fraction", "Fraction of requests for 1 to 5 random detectors."),
    ("--connections", "connection_count", "Connections over all sites."),
    ("--churn", "churn_fraction", "Fraction of requests that open a new connection."),
    ("--burst", "burst_size", "Additional requests at the top of each minute."),
    ("--burst-window", "burst_window_s", "Seconds over which a burst is spread."),
    ("--timeout", "timeout_s", "Seconds until a request counts as failed."),
    ("--processes", "process_count", "Generator processes; 0 selects them by the rate."),
    ("--seed", "seed", "Seed of the popularity ranking and the arrivals."),
]


def add_workload_options(command):
    for flag, field, help_text in reversed(WORKLOAD_OPTIONS):
        default = getattr(Workload, field)
        option = click.option(flag, field, default=default, show_default=True, help=help_text)
        command = option(command)
    return command
