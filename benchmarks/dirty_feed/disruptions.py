"""Measures how forecasts follow seeded disruptions. Exits with 1 if a check fails.

    python -m benchmarks.dirty_feed.disruptions DATA/PEMS04/interleaved DATA/PEMS04/readings.npz

Each case seeds three disruptions into one day, and leaves the next day unchanged. A disruption
changes one quantity only, so the others give no evidence of it. To compare interval scores with
another release, run this module with that release's Python and --save, then here with --baseline.
baselines/ has such files for the default options and the interleaved topologies.
"""

import json
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np

from benchmarks.dirty_feed.backtest import run_scenarios
from benchmarks.dirty_feed.checks import print_results
from benchmarks.dirty_feed.faults import Scenario, copy_dataset, get_site_columns
from splitcast.cli.options import EXISTING_DIRECTORY, EXISTING_FILE
from splitcast.evaluation.backtest import load_inputs
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.schema.time_grid import DAY_S, HOUR_S

DURATION_S, RECOVERY_S, LEAD_IN_S = 5400, HOUR_S, 1800
RESPONSE_TIME_S, RESPONSE_INTERVALS = 900, 2
MAX_ERROR_SHARE = 0.25  # of the change
MIN_COVERAGE = 0.7
MAX_NEXT_DAY_EXCESS = 0.01
SCORE_TOLERANCE = 0.01  # of the baseline's interval score
MISS_PENALTY = 10  # 2 / (1 - 0.8), for an 80% interval
SURGE_DETECTOR_COUNT = 6
FLOW_FACTORS, SPEED_FACTORS = (0.1, 0.25, 0.4), (0.4, 0.55, 0.7)
SURGE_SIZES = (0.5, 1, 2)  # times the highest flow of each detector


@dataclass(frozen=True)
class Case:
    name: str
    target: str
    quantity: str
    sizes: tuple[float, ...]
    is_shared: bool = True
    is_declared: bool = False


CASES = (
    Case("shared flow drop", "flow", "flow", FLOW_FACTORS),
    Case("lone flow drop", "flow", "flow", FLOW_FACTORS, is_shared=False),
    Case("declared surge", "flow", "flow", SURGE_SIZES, is_declared=True),
    Case("shared drop of the speed beside flow", "flow", "speed", SPEED_FACTORS),
    Case("shared speed drop", "speed", "speed", SPEED_FACTORS),
    Case("lone speed drop", "speed", "speed", SPEED_FACTORS, is_shared=False),
)


class Score(NamedTuple):
    """Of the 15-minute forecasts of one site."""

    mean_error: float  # of the mean over the detectors
    absolute_error: float
    coverage: float
    interval_score: float
    undecided_share: float  # of the origins, at which most detectors are undecided or implausible


def draw_spans(generator, dataset, day_rows, count):
    """Return count spans of day_rows with readings before and after each, in random order."""
    lead_in, duration, recovery = (
        seconds // dataset.parameters.interval_s for seconds in (LEAD_IN_S, DURATION_S, RECOVERY_S)
    )
    is_complete = np.isfinite(dataset.target_values).mean(axis=1) > 0.8
    starts = [x for x in day_rows if is_complete[x - lead_in : x + duration + recovery].all()]
    for _ in range(10_000 * bool(starts)):
        drawn = generator.choice(starts, count)
        if np.diff(np.sort(drawn)).min() >= lead_in + duration + recovery:
            return [range(start, start + duration) for start in drawn.tolist()]
    raise click.ClickException(f"rows {day_rows} lack {count} complete spans; set --skip-days")


def create_scenario(case, clean, spans, site_columns, generator, is_thinned):
    dataset, events = copy_dataset(clean), []
    values, columns = dataset.values[case.quantity], np.concatenate([*site_columns.values()])
    is_whole = case.quantity == "flow" and np.nanmean(values % 1 > 0) < 0.01
    for span, size in zip(spans, case.sizes, strict=True):
        cells = np.ix_(span, columns)
        if case.is_declared:
            values[cells] += generator.poisson(size * np.nanmax(clean.target_values[:, columns], 0))
            events.append((span, [dataset.detector_ids[column] for column in columns]))
        elif is_thinned and case.quantity == "flow":
            counts = np.nan_to_num(values[cells]).round().astype(np.int64)
            values[cells] = generator.binomial(counts, size) + 0 * values[cells]
        else:
            values[cells] = np.round(values[cells] * size, 0 if is_whole else 1)
    return Scenario(dataset, dataset, {}, [], [], events=events)


def score_forecasts(served, indices, own, labels, field):
    """labels is [len(indices), len(own)]; indices are those of the origins in served."""
    values, lower, upper = (
        np.array([getattr(served, name)[index][own, 0] for index in indices])
        for name in (field, "lower", "upper")
    )
    errors = values - labels
    is_known = np.isfinite(errors)
    misses = (np.fmax(lower - labels, 0) + np.fmax(labels - upper, 0))[is_known]
    flagged_counts = [
        sum(len(served.flags[index].get(flag, ())) for flag in ("undecided", "implausible"))
        for index in indices
    ]
    return Score(
        float(np.abs(np.nanmean(errors[is_known.any(axis=1)], axis=1)).mean()),
        float(np.abs(errors[is_known]).mean()),
        float((misses == 0).mean()),
        float(((upper - lower)[is_known] + MISS_PENALTY * misses).mean()),
        float(np.mean(np.array(flagged_counts) > labels.shape[1] / 2)),
    )


class Experiment:
    """The cases of one target, and the clean run that they are compared with."""

    def __init__(self, manifest, clean, schedule, baseline):
        self.manifest, self.clean, self.schedule = manifest, clean, schedule
        self.baseline, self.interval_scores = baseline, {}
        self.all_columns = get_site_columns(manifest, clean)
        day_rows = DAY_S // clean.parameters.interval_s
        self.first_day = schedule.scored_rows[:day_rows]
        self.next_day = schedule.scored_rows[day_rows:]

    def select_columns(self, case):
        """Return the disrupted columns of each disrupted site."""
        site_ids = list(self.all_columns)
        if not case.is_shared:
            site_ids = [site_ids[self.manifest.parameters.seed % len(site_ids)]]
        count = SURGE_DETECTOR_COUNT if case.is_declared else None
        return {site_id: self.all_columns[site_id][:count] for site_id in site_ids}

    def score_sites(self, run, truth, quantity, origin_rows, site_columns):
        """Return a Score whose fields are arrays over the sites."""
        labels = truth.compute_labels(range(truth.row_count), quantity)[origin_rows, :, 0]
        indices = [self.schedule.scored_rows.index(row) for row in origin_rows]
        field = "values" if quantity == truth.parameters.target else "speeds"
        scores = [
            score_forecasts(run[site_id], indices, slice(len(columns)), labels[:, columns], field)
            for site_id, columns in site_columns.items()
        ]
        return Score(*np.array(scores).T)

    def compare_interval_score(self, name, *scores):
        """Return a description, and whether the mean of scores is no worse than the baseline's."""
        self.interval_scores[name] = value = float(np.mean([x.interval_score for x in scores]))
        if name not in self.baseline:
            return f"interval score {value:.1f}", True
        limit = self.baseline[name] * (1 + SCORE_TOLERANCE)
        return f"interval score {value:.1f} against {self.baseline[name]:.1f}", value <= limit

    def check_clean_days(self, run):
        target, rows = self.clean.parameters.target, self.schedule.scored_rows
        score = self.score_sites(run, self.clean, target, rows, self.all_columns)
        description, has_passed = self.compare_interval_score(f"normal days, {target}", score)
        figures = f"MAE {score.absolute_error.mean():.3f}, coverage {score.coverage.mean():.0%}"
        yield f"normal days, {target}: {figures}, {description}", has_passed

    def check_disruptions(self, case, scenario, spans, run, clean_run):
        """Errors are those of the worst site. Coverages and interval scores are means."""
        interval_s, site_columns = self.clean.parameters.interval_s, self.select_columns(case)
        delay = max(-(-RESPONSE_TIME_S // interval_s), RESPONSE_INTERVALS)
        lead = self.clean.get_label_leads()[0]
        differences = scenario.truth.values[case.quantity] - self.clean.values[case.quantity]
        for span, size in zip(spans, case.sizes, strict=True):
            changes = [abs(np.nanmean(differences[span][:, x])) for x in site_columns.values()]
            recovery = range(span.stop, span.stop + RECOVERY_S // interval_s)
            origins = [range(x.start + delay, x.stop - lead + 1) for x in (span, recovery)]
            during, after = (
                self.score_sites(run, scenario.truth, case.quantity, rows, site_columns)
                for rows in origins
            )
            minutes = self.clean.get_time(span.start) % DAY_S // 60
            name = f"{case.name} x{size} at {minutes // 60:02}:{minutes % 60:02}"
            shares = [(score.mean_error / changes).max() for score in (during, after)]
            description = f"error {shares[0]:.0%} of the change, afterwards {shares[1]:.0%}"
            figures = [(description, max(shares) <= MAX_ERROR_SHARE)]
            undecided = during.undecided_share.mean()
            figures.append((f"undecided {undecided:.0%}", case.is_shared or undecided == 1))
            if case.quantity == case.target:
                control = self.score_sites(
                    clean_run, self.clean, case.quantity, origins[1], site_columns
                )
                coverages = [score.coverage.mean() for score in (during, after, control)]
                description = "coverage {:.0%}, afterwards {:.0%} (undisrupted {:.0%})"
                figures.append((description.format(*coverages), min(coverages[:2]) >= MIN_COVERAGE))
                figures.append(self.compare_interval_score(name, during, after))
            descriptions, results = zip(*figures, strict=True)
            yield f"{name}: {'; '.join(descriptions)}", all(results)

    def check_next_day(self, case, spans, run, clean_run):
        recovered = max(x.stop for x in spans) + RECOVERY_S // self.clean.parameters.interval_s
        rows = range(max(self.next_day.start, recovered), self.next_day.stop)
        score, control = (
            self.score_sites(item, self.clean, case.quantity, rows, self.select_columns(case))
            for item in (run, clean_run)
        )
        excess = score.absolute_error.mean() / control.absolute_error.mean() - 1
        yield f"{case.name}, next day: MAE {excess:+.2%}", excess < MAX_NEXT_DAY_EXCESS

    def run_cases(self, cases, is_thinned, core_count):
        generator = np.random.default_rng(self.manifest.parameters.seed)
        spans = draw_spans(generator, self.clean, self.first_day, len(FLOW_FACTORS))
        scenarios = {"clean": Scenario(self.clean, self.clean, {}, [], [])}
        for case in cases:
            columns = self.select_columns(case)
            scenarios[case.name] = create_scenario(
                case, self.clean, spans, columns, generator, is_thinned
            )
        runs = run_scenarios(self.manifest, scenarios, self.schedule, core_count)
        yield from self.check_clean_days(runs["clean"])
        for case in cases:
            pair = runs[case.name], runs["clean"]
            yield from self.check_disruptions(case, scenarios[case.name], spans, *pair)
            yield from self.check_next_day(case, spans, *pair)


@click.command(context_settings={"show_default": True})
@click.argument("topology", type=EXISTING_DIRECTORY)
@click.argument("readings", type=EXISTING_FILE)
@click.option("--thinned", is_flag=True, help="Drop vehicles at random, instead of scaling flows.")
@click.option("--history-days", default=28, help="Days before the disrupted one.")
@click.option("--skip-days", default=3, help="Days to leave out at the end of the readings.")
@click.option("--initial-updates", default=300, help="Updates before the disrupted day.")
@click.option("--seed", default=0, help="Selects the times of day and the lone site.")
@click.option("--cores", type=int, help="[default: all]")
@click.option("--save", type=Path, help="Write the interval scores to this JSON file.")
@click.option("--baseline", type=EXISTING_FILE, help="A --save file of the same other options.")
def main(
    topology,
    readings,
    thinned,
    history_days,
    skip_days,
    initial_updates,
    seed,
    cores,
    save,
    baseline,
):
    baseline_scores = json.loads(baseline.read_text()) if baseline else {}
    quantities = load_inputs(topology, readings)[1].values.keys()
    interval_scores, has_passed = {}, True
    for target in sorted(quantities & {"flow", "speed"}):
        manifest, recorded = load_inputs(topology, readings, target, seed)
        day_rows = DAY_S // manifest.parameters.interval_s
        end_row = recorded.row_count - skip_days * day_rows
        clean = recorded.select_rows(max(end_row - (history_days + 2) * day_rows, 0), end_row)
        rows = range(clean.row_count - 2 * day_rows, clean.row_count)
        schedule = BacktestSchedule(rows.start, rows, initial_updates, updates_per_hour=0)
        experiment = Experiment(manifest, clean, schedule, baseline_scores)
        cases = [case for case in CASES if case.target == target and case.quantity in quantities]
        has_passed &= print_results(experiment.run_cases(cases, thinned, cores))
        interval_scores |= experiment.interval_scores
    if save:
        rounded = {name: round(score, 3) for name, score in interval_scores.items()}
        save.write_text(json.dumps(rounded, indent=1) + "\n")
    sys.exit(int(not has_passed))


if __name__ == "__main__":
    main()
