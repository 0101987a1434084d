"""`splitcast leakage`: what a curious neighbor can infer from embeddings and gradients."""

from typing import Any

import click
import orjson
from rich.console import Console

from splitcast.cli.evaluate import add_backtest_options, show_progress
from splitcast.cli.source import pop_description
from splitcast.evaluation.backtest import load_inputs
from splitcast.evaluation.leakage import DEFAULT_UPDATE_COUNT, measure_leakage
from splitcast.evaluation.site_runner import RunOptions
from splitcast.evaluation.tables import build_leakage_tables
from splitcast.model.config import ModelConfig


@click.command(context_settings={"show_default": True})
@add_backtest_options
@click.option(
    "--initial-updates",
    type=click.IntRange(min=1),
    default=DEFAULT_UPDATE_COUNT,
    help="Updates of the two sites.",
)
@click.option("--site", "site_id", help="The observed site.  [default: the most linked]")
@click.option(
    "--untrained",
    is_flag=True,
    help="Apply no returned gradient, which keeps the published encoder of a new site.",
)
def report_leakage(
    site_id: str | None,
    untrained: bool,
    initial_updates: int,
    model: ModelConfig,
    prints_json: bool,
    **inputs: Any,
) -> None:
    """Measure how well a neighbor reconstructs a site's readings."""
    description = pop_description(inputs)
    manifest, dataset = load_inputs(**inputs, description=description)
    options = RunOptions(model, returns_gradients=not untrained)
    with show_progress("Leakage") as report_progress:
        report = measure_leakage(
            manifest, dataset, options, initial_updates, site_id, report_progress
        )
    if prints_json:
        click.echo(orjson.dumps(report))
    else:
        click.echo(f"Site {report['site']}, observed by its neighbor {report['observer']}\n")
        Console().print(*build_leakage_tables(report))
