"""Tells a disk image from before the first `replica add` that its site has replicas."""

import asyncio
from contextlib import suppress
from pathlib import Path

from splitcast.errors import InputError
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.region.replica_settings import FIRST_REPLICA_NAME
from splitcast.replication.election import GENERATION_SHIFT
from splitcast.replication.node import Node
from splitcast.site.fencing import NOTICE_PERIOD_S, create_notice
from splitcast.site.replica.links import ReplicaLinks
from splitcast.transport.system_clock import read_monotonic


async def send_notices(directory: Path, node: Node, links: ReplicaLinks) -> None:
    """Such an image listens on the first replica's peer port, but not on its replication port."""
    name = FIRST_REPLICA_NAME
    while True:
        await asyncio.sleep(NOTICE_PERIOD_S)
        if not node.leader and node.is_promised(read_monotonic()):
            links.refusing_names.clear()  # a follower dials nobody
        generation = node.log.vote.epoch >> GENERATION_SHIFT  # 0 if it has always had replicas
        if generation and name in links.refusing_names and name in node.log.group.members:
            with suppress(InputError, OSError):
                card = await asyncio.to_thread(read_card, directory / CARD_FILE)
                notice = await asyncio.to_thread(create_notice, directory, generation)
                await links.send_notice(name, card.peer_port, notice)
