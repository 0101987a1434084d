"""Delays and drops the packets routed into a TUN device. It works on kernels without netem."""

import fcntl
import os
import random
import select
import signal
import struct
import sys
import time
from collections import deque

from verification.harness.network import DELAY_DEVICE

TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000


def forward_packets(delay_s: float, loss_fraction: float) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(
        device, TUNSETIFF, struct.pack("16sH22x", DELAY_DEVICE.encode(), IFF_TUN | IFF_NO_PI)
    )
    generator = random.Random(0)
    queue: deque[tuple[float, bytes]] = deque()
    print("ready", flush=True)
    while True:
        timeout_s = max(queue[0][0] - time.monotonic(), 0) if queue else None
        if select.select([device], [], [], timeout_s)[0]:
            packet = os.read(device, 65536)
            if generator.random() >= loss_fraction:
                queue.append((time.monotonic() + delay_s, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(device, queue.popleft()[1])


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    forward_packets(*map(float, sys.argv[1:]))
