"""Measure how the time of the membership commands, and the bytes of a join, grow with a region."""

import json
import resource
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import click
import msgspec

from splitcast.region.certificates import generate_peer_identity
from splitcast.region.downloads import get_site_file_name
from splitcast.region.membership import SiteCard

DETECTOR_COUNT = 50
NEIGHBOR_OFFSETS = (1, 2, 3)
SPLITCAST = (sys.executable, "-m", "splitcast")


def run_command(directory: Path, *arguments: object) -> tuple[dict[str, float], str]:
    """Return the command's times, and its standard output."""
    usage, start = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    command = [*SPLITCAST, *map(str, arguments)]
    output = subprocess.run(command, cwd=directory, check=True, stdout=subprocess.PIPE).stdout
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_s = after.ru_utime + after.ru_stime - usage.ru_utime - usage.ru_stime
    return {"cpu_s": round(cpu_s, 2), "wall_s": round(time.monotonic() - start, 2)}, output.decode()


def write_inputs(directory: Path, site_count: int) -> list[str]:
    """Return the names of the cards. Site s0 is a real one, and site `new` is not enrolled."""

    def list_detectors(site_id: str) -> list[str]:
        return [f"{site_id}-{index}" for index in range(DETECTOR_COUNT)]

    names, rows = ["s0/card.toml"], ["from_detector,to_detector"]
    for site_id in ("s0", "new"):
        text = "\n".join(["detector_id", *list_detectors(site_id)])
        (directory / f"{site_id}.csv").write_text(text)
    run_command(directory, "site", "init", "s0", "--site-id", "s0", "--detectors", "s0.csv")
    for index in range(site_count):
        detectors = list_detectors(f"s{index}")
        rows += map(",".join, pairwise(detectors))
        rows += [f"{detectors[-x]},s{(index + x) % site_count}-{x}" for x in NEIGHBOR_OFFSETS]
        if index:
            card = SiteCard(
                site_id=f"s{index}",
                host="127.0.0.1",
                peer_port=7100,
                certificates=(generate_peer_identity().certificate_pem,),
                detectors=tuple(detectors),
            )
            names.append(f"s{index}.toml")
            (directory / names[-1]).write_bytes(msgspec.toml.encode(card))
    (directory / "links.csv").write_text("\n".join(rows))
    return names


def measure_region(directory: Path, site_count: int, port: int) -> dict[str, object]:
    names, result = write_inputs(directory, site_count), {"site_count": site_count}
    run_command(directory, "region", "init", "r.toml", "--time-zone", "UTC")
    result["add"], _ = run_command(
        directory, "region", "add", "r.toml", *names, "--links=links.csv"
    )
    result["publish"], output = run_command(directory, "region", "publish", "r.toml", "public")
    result["excerpt_bytes"] = (directory / "public" / get_site_file_name("s0")).stat().st_size
    command = [*SPLITCAST, "region", "serve", "r.toml", "public", "--port", str(port)]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "text": True}
    with subprocess.Popen(command, cwd=directory, **pipes) as registrar:
        try:
            url, trust = registrar.stdout.readline().split()[-1], output.split()[-1]
            result["join"], _ = run_command(
                directory, "site", "join", "s0", url, "--trust", trust, "--yes"
            )
            result["invite"], invitation = run_command(
                directory, "region", "invite", "r.toml", "new", "--neighbor", "s0"
            )
            result["enroll"], _ = run_command(
                directory, "site", "enroll", "new", invitation, "--detectors=new.csv", "--yes"
            )
        finally:
            registrar.terminate()
    return result


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option(
    "--sites", "site_counts", type=click.IntRange(7), multiple=True, default=(40, 400, 4000)
)
@click.option("--port", default=7080, help="A free loopback port for the registrar.")
def main(site_counts: tuple[int, ...], port: int) -> None:
    for site_count in site_counts:
        with tempfile.TemporaryDirectory() as name:
            click.echo(json.dumps(measure_region(Path(name), site_count, port)))


if __name__ == "__main__":
    main()
