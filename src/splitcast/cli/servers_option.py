"""The option `--servers` of `site run` and `cluster up`."""

import click

from splitcast.cluster.process_title import SERVER_COUNT_VARIABLE
from splitcast.http.server_table import MAX_SERVER_COUNT

servers_option = click.option(
    "--servers",
    "server_count",
    type=click.IntRange(1, MAX_SERVER_COUNT),
    envvar=SERVER_COUNT_VARIABLE,
    help="A fixed number of server processes per site. By default it follows the load.",
)
