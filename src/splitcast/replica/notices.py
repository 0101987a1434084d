"""Tells a disk image from before the first `replica add` that its site has replicas."""

import asyncio
from contextlib import suppress
from pathlib import Path

from splitcast.errors import InputError
from splitcast.region.documents import get_document_directory
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.replica.links import ReplicaLinks
from splitcast.replication.election import GENERATION_SHIFT
from splitcast.replication.node import Node
from splitcast.settings.replica_settings import FIRST_REPLICA_NAME
from splitcast.system.clocks import read_monotonic
from splitcast.system.files import PRIVATE_MODE, replace_file
from splitcast.worker.fencing import (
    NOTICE_FILE,
    NOTICE_PATTERN,
    NOTICE_PERIOD_S,
    create_notice,
    get_mark_path,
)


async def send_notices(directory: Path, node: Node, links: ReplicaLinks) -> None:
    """Such an image listens on the first replica's peer port, but not on its replication port."""
    name, marked_generation = FIRST_REPLICA_NAME, 0
    while True:
        await asyncio.sleep(NOTICE_PERIOD_S)
        if not node.leader and node.is_promised(read_monotonic()):
            links.refusing_names.clear()  # a follower dials nobody
        generation = node.log.vote.epoch >> GENERATION_SHIFT  # 0 if it has always had replicas
        if generation > marked_generation and node.name == name:
            marked_generation = generation
            await asyncio.to_thread(_write_mark, directory, generation)
        if generation and name in links.refusing_names and name in node.log.group.members:
            with suppress(InputError, OSError):
                card = await asyncio.to_thread(
                    read_card, get_document_directory(directory) / CARD_FILE
                )
                for notice in await asyncio.to_thread(_list_notices, directory, generation):
                    await links.send_notice(name, card.peer_port, notice)


def _list_notices(directory: Path, generation: int) -> set[str]:
    """An image from before `site rotate-certificate` can verify only the saved one."""
    notices = {create_notice(directory, generation)}
    with suppress(FileNotFoundError):
        notices.add((directory / NOTICE_FILE).read_text(errors="replace"))
    return set(filter(NOTICE_PATTERN.fullmatch, notices))


def _write_mark(directory: Path, generation: int) -> None:
    with suppress(OSError):
        content = " ".join(_list_notices(directory, generation)).encode()
        replace_file(get_mark_path(directory), content, PRIVATE_MODE)
