"""`splitcast site doctor` and `site audit`."""

import sys
from contextlib import closing
from pathlib import Path
from typing import Any

import click
import msgspec
from rich.console import Console
from rich.table import Column, Table

from splitcast.admin.diagnosis import diagnose_site
from splitcast.cli.options import directory_argument, json_option
from splitcast.engine.checkpoint import AuditRecord, Checkpoint
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.protocol.codec import MESSAGE_SIZES
from splitcast.protocol.messages import MessageKind
from splitcast.region.blocks import compute_block_id
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.storage.common.mounts import require_mounted_state
from splitcast.storage.steps.checkpoints import CheckpointStore


@click.command()
@directory_argument
@json_option
def run_doctor(directory: Path, as_json: bool) -> None:
    """Check the site and its neighbors; exit with 1 on a problem."""
    findings = diagnose_site(load_site_configuration(directory))
    if as_json:
        click.echo(msgspec.json.encode({"findings": findings}))
    else:
        for finding in findings:
            label = "ok  " if finding.ok else click.style("FAIL", fg="red")
            click.echo(f"{label}  {finding.subject}: {finding.cause} ({finding.detail})")
    sys.exit(0 if all(finding.ok for finding in findings) else 1)


@click.command()
@directory_argument
@json_option
def print_audit(directory: Path, as_json: bool) -> None:
    """Show what was sent to whom. The JSON also lists recent steps."""
    configuration = load_site_configuration(directory)
    require_mounted_state(configuration.state_directory)
    with closing(CheckpointStore(configuration.state_directory, allows_read_only=True)) as store:
        records = store.read_audit_records()
        checkpoint = store.load().checkpoint
    totals = _summarize_neighbors(checkpoint, records) if checkpoint else {}
    if as_json:
        steps = [_describe_step(record) for record in records]
        report = {"site_id": configuration.site_id, "neighbors": totals, "steps": steps}
        report["blocks"] = _describe_blocks(checkpoint) if checkpoint else {}
        click.echo(msgspec.json.encode(report))
    elif totals:
        names = ["neighbor", *next(iter(totals.values()))]
        table = Table(
            *(Column(name.replace("_", "\n"), overflow="fold") for name in names), box=None
        )
        for neighbor_id, total in totals.items():
            table.add_row(
                neighbor_id, *("-" if cell is None else str(cell) for cell in total.values())
            )
        Console(markup=False, emoji=False, width=None if sys.stdout.isatty() else 200).print(table)
    else:
        click.echo("This site has sent no messages.")


def _summarize_neighbors(
    checkpoint: Checkpoint, records: list[AuditRecord]
) -> dict[str, dict[str, Any]]:
    """Return totals since the site was initialized, former neighbors included.

    message_bytes counts every message at the newest size of its kind.
    """
    last_sent_times = {
        neighbor_id: format_timestamp(record.wall_time)
        for record in records
        for neighbor_id, _, _ in record.messages_sent
    }
    sizes = MESSAGE_SIZES | {
        kind: record.message_sizes[kind]
        for record in records
        for _, kind, _ in record.messages_sent
    }
    return {
        neighbor_id: {
            **{f"{kind.name.lower()}s_sent": counts[kind] for kind in MessageKind},
            "message_bytes": sum(counts[kind] * sizes[kind] for kind in MessageKind),
            "gradients_applied": checkpoint.gradient_counts.get(neighbor_id, 0),
            "last_sent": last_sent_times.get(neighbor_id),
        }
        for neighbor_id, saved_counts in sorted(checkpoint.sent_counts.items())
        for counts in [[*saved_counts, 0]]  # releases before 0.7.0 counted no renewals
    }


def _describe_blocks(checkpoint: Checkpoint) -> dict[str, list[str]]:
    """Return the detector ids of the saved model's blocks, by block id."""
    description = checkpoint.model_state.get("description")
    blocks = msgspec.json.decode(description.data).get("blocks", []) if description else []
    return {f"{compute_block_id(x['detector_ids']):08x}": x["detector_ids"] for x in blocks}


def _describe_step(record: AuditRecord) -> dict[str, Any]:
    block_ids = [f"{block_id:08x}" for block_id in record.trained_blocks]
    return {
        "step": record.step,
        "update_count": record.update_count,
        "incarnation": f"{record.incarnation:016x}",
        "time": format_timestamp(record.wall_time),
        **({"trained_blocks": block_ids} if block_ids else {}),
        "gradients_applied": [
            {"neighbor": neighbor_id, "batch_step": batch_step}
            for neighbor_id, batch_step in record.gradients_applied
        ],
        "messages_sent": [
            {
                "neighbor": neighbor_id,
                "kind": kind.name.lower(),
                "step": step,
                "bytes": record.message_sizes[kind],
            }
            for neighbor_id, kind, step in record.messages_sent
        ],
    }
