"""Adds single results to findings."""

from verification.checks.findings import Finding


def add_result(finding: Finding, site_id: str, problem: str | bool | None) -> None:
    """Count one checked item. It is a violation if problem is a nonempty description."""
    if problem:
        finding.add_results(site_id, [problem], [True])
    else:
        finding.checked_count += 1  # runs for every packet, where add_results is too slow
