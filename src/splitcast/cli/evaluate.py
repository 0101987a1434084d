"""`splitcast evaluate`: the backtest, and the options that it shares with `splitcast leakage`."""

import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from importlib.util import find_spec
from pathlib import Path
from typing import Any, get_args

import click
import orjson
from rich.console import Console

from splitcast.cli.options import EXISTING_DIRECTORY, EXISTING_FILE
from splitcast.cli.progress import create_progress
from splitcast.cli.source import add_source_options, pop_description
from splitcast.engine.model_settings import parse_model_settings
from splitcast.errors import InputError
from splitcast.evaluation.backtest import (
    DEFAULT_VARIANTS,
    VARIANTS,
    load_inputs,
    run_backtest,
)
from splitcast.evaluation.cases import CASES, Backtest, split_case
from splitcast.evaluation.parallel import ProgressCallback
from splitcast.evaluation.report import build_report, remove_gains_without_neighbors
from splitcast.evaluation.schedule import (
    DEFAULT_INITIAL_UPDATES,
    DEFAULT_UPDATES_PER_HOUR,
    Span,
    build_schedule,
)
from splitcast.evaluation.tables import build_tables
from splitcast.model.config import ModelConfig
from splitcast.schema.quantities import Quantity

PLOT_SUFFIXES = (".png", ".svg", ".pdf")


def parse_model_config(_context: object, _option: object, entries: tuple[str, ...]) -> ModelConfig:
    try:
        return parse_model_settings(tomllib.loads("\n".join(entries)))
    except tomllib.TOMLDecodeError as error:
        raise click.BadParameter(f"expected FIELD=VALUE with a TOML value: {error}") from error
    except InputError as error:
        raise click.BadParameter(str(error)) from error


def _parse_variants(_context: object, _option: object, text: str) -> list[str]:
    names = list(dict.fromkeys(text.lower().replace(",", " ").split()))
    if not names or not VARIANTS.keys() >= set(names):
        raise click.BadParameter(f"got {text!r}; expected some of {','.join(VARIANTS)}")
    return names


def _check_plot_path(_context: object, _option: object, path: Path | None) -> Path | None:
    if path and path.suffix.lower() not in PLOT_SUFFIXES:
        raise click.BadParameter(f"{path} must end in one of {', '.join(PLOT_SUFFIXES)}")
    if path and not path.parent.is_dir():
        raise click.BadParameter(f"directory {path.parent} does not exist")
    if path and not find_spec("matplotlib"):
        raise click.BadParameter(
            'it needs matplotlib; run `make install` or `pip install ".[plots]"`'
        )
    return path


def add_backtest_options(command: Callable[..., None]) -> Callable[..., None]:
    options = [
        click.option(
            "--topology",
            "topology_directory",
            required=True,
            type=EXISTING_DIRECTORY,
            help="Directory with detectors.csv and links.csv.",
        ),
        click.option(
            "--readings",
            "readings_path",
            required=True,
            type=EXISTING_FILE,
            help="CSV or .npz file with the readings of every site.",
        ),
        click.option(
            "--target",
            type=click.Choice(get_args(Quantity)),
            default="flow",
            help="The quantity to forecast.",
        ),
        click.option(
            "--seed",
            type=click.IntRange(0, 2**32 - 1),
            default=0,
            help="Seed of the initial weights and the batches.",
        ),
        click.option("--time-zone", default="UTC", help="IANA name of the region's time zone."),
        click.option(
            "--model",
            multiple=True,
            metavar="FIELD=VALUE",
            callback=parse_model_config,
            help="Set a field of site.toml's [model] table in every variant. Repeatable.",
        ),
        click.option("--json", "prints_json", is_flag=True, help="Print JSON instead of tables."),
    ]
    for option in reversed(options):
        command = option(command)
    return add_source_options(["time_zone"], hidden=True)(command)


@contextmanager
def show_progress(description: str) -> Iterator[ProgressCallback]:
    """Show a bar on stderr, or a line per 10% if stderr is not a terminal."""
    with create_progress() as progress:
        task_id = progress.add_task(description, total=1.0)

        def report_progress(fraction: float) -> None:
            if progress.disable and int(10 * fraction) > int(10 * progress.tasks[0].completed):
                progress.console.print(f"{description}: {fraction:.0%}")
            progress.update(task_id, completed=fraction)

        yield report_progress


@click.command(
    context_settings={"show_default": True},
    epilog="\n\n".join(
        "\n".join([f"\b\n{title}:", *(f"  {name:13} {text}" for name, text in entries.items())])
        for title, entries in [("Variants", VARIANTS), ("Cases", CASES)]
    ),
)
@add_backtest_options
@click.option(
    "--variants",
    default=", ".join(DEFAULT_VARIANTS),
    callback=_parse_variants,
    help="Comma-separated names from the list below.",
)
@click.option(
    "--case",
    type=click.Choice(list(CASES)),
    default="mature",
    help="The members to score, from the list below.",
)
@click.option(
    "--span",
    type=click.Choice(get_args(Span)),
    default="last",
    help="The 20% of the readings to score. Tune on the middle only.",
)
@click.option(
    "--initial-updates",
    type=click.IntRange(min=1),
    default=DEFAULT_INITIAL_UPDATES,
    help="Updates on the first 60% of the readings.",
)
@click.option(
    "--updates-per-hour",
    type=click.IntRange(min=1),
    default=DEFAULT_UPDATES_PER_HOUR,
    help="Updates per hour of readings while walking forward; at least 2 per interval are run.",
)
@click.option(
    "--plot",
    "plot_path",
    type=click.Path(dir_okay=False, writable=True, path_type=Path),
    callback=_check_plot_path,
    help="Also draw the report into this .png, .svg or .pdf file.",
)
def run_evaluation(
    variants: list[str],
    case: str,
    span: Span,
    initial_updates: int,
    updates_per_hour: int,
    model: ModelConfig,
    prints_json: bool,
    plot_path: Path | None,
    **inputs: Any,
) -> None:
    """Backtest joint training against local training on recorded readings."""
    description = pop_description(inputs)
    manifest, dataset = load_inputs(**inputs, description=description)
    schedule = build_schedule(dataset.row_count, span, initial_updates, updates_per_hour)
    with show_progress("Backtest") as report_progress:
        backtest = Backtest(manifest, dataset, schedule, model)
        report = build_report(run_backtest(backtest, variants, report_progress, case=case))
    backtests = split_case(backtest, case)
    remove_gains_without_neighbors(report, backtests)
    first = backtests[0]
    report["settings"] = {
        "target": manifest.parameters.target,
        "seed": manifest.parameters.seed,
        "interval_s": manifest.parameters.interval_s,
        "case": case,
        "span": span,
        "update_count": sum(count for _, count in first.schedule.iterate_stages(first.dataset)),
        "model": model,
    }
    if prints_json:
        click.echo(orjson.dumps(report, option=orjson.OPT_UTC_Z))
    else:
        Console().print(*build_tables(report))
    if plot_path:
        from splitcast.evaluation.plots import save_plots  # matplotlib takes 0.5 s to import

        save_plots(report, plot_path)
