"""The report that `site import` and a dry run of `site source` print for each input."""

from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.schema.problems import join_names

MAX_LISTED_NAMES = 10


def format_report(result: ParsedReadings) -> str:
    rejected_count = sum(result.rejection_counts.values())
    lines = [f"{result.source}: {result.accepted_count:,} accepted, {rejected_count:,} rejected"]
    for role, labels in result.facts.read_columns.items():
        unit = next((f" in {unit}" for key, unit in result.facts.units.items() if key == role), "")
        lines.append(f"{role}{unit} from {_format_names(labels)}")
    if result.facts.ignored_columns:
        lines.append(f"ignored columns: {_format_names(result.facts.ignored_columns)}")
    if result.facts.notes:
        lines.append(f"ignored notes: {_format_names(result.facts.notes)}")
    if coverage := result.compute_coverage():
        shares = coverage["detectors"]
        lines.append(
            f"coverage: {sum(shares.values()) / len(shares):.1%} of {len(shares)} detectors x "
            f"{coverage['interval_count']:,} intervals, {coverage['first']} to {coverage['last']}"
        )
        if absent := [detector_id for detector_id, share in shares.items() if not share]:
            lines.append(f"detectors without readings: {_format_names(absent)}")
    if unknown_ids := list(result.findings.unknown_detectors):
        lines.append(f"unknown detectors: {_format_names(unknown_ids)}")
    if count := result.unsummed_part_count:
        lines.append(f"{count:,} rows are parts whose intervals need the parts of another input")
    if result.duplicate_count:
        lines.append(f"{result.duplicate_count:,} duplicates; the last value of each is used")
    for quantity, count in result.findings.ignored_counts.items():
        lines.append(f"{count:,} invalid {quantity} values in accepted rows are left missing")
    return "\n  ".join(lines + result.describe_rejections())


def _format_names(names: list[str]) -> str:
    return join_names(list(map(quote_text, names)), MAX_LISTED_NAMES)
