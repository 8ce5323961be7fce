"""Captures Linux TCP of kinds that the generator lacks, to see how well each folds. Needs root and tcpdump.

unshare -n python3 workloads.py DIR
"""

import asyncio
import random
import socket
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable

Peer = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]
SECONDS, CONNECTIONS = 6, 40
SO_MAX_PACING_RATE = 47


def sends(size: int, pause_s: float, bytes_per_s: int = 0) -> Peer:
    async def peer(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if bytes_per_s:
            writer.get_extra_info("socket").setsockopt(
                socket.SOL_SOCKET, SO_MAX_PACING_RATE, bytes_per_s
            )
        end_s = time.monotonic() + SECONDS
        while time.monotonic() < end_s:
            writer.write(bytes(size))
            await writer.drain()
            await asyncio.sleep(pause_s)
        writer.close()

    return peer


def asks(mean_pause_s: float) -> Peer:
    async def peer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        end_s = time.monotonic() + SECONDS
        while time.monotonic() < end_s:
            writer.write(bytes(random.randrange(40, 400)))
            await reader.read(4096)
            await asyncio.sleep(random.expovariate(1 / mean_pause_s))
        writer.close()

    return peer


def reads(answers: bool) -> Peer:
    async def peer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while await reader.read(1 << 16):
            if answers:
                writer.write(bytes(random.randrange(40, 1200)))
        writer.close()

    return peer


WORKLOADS = {
    "paced-by-the-kernel": (reads(False), sends(14_480, 0.05, 300_000)),
    "a-segment-each-10ms": (reads(False), sends(1_300, 0.01)),
    "a-segment-each-50ms": (reads(False), sends(200, 0.05)),
    "requests-back-to-back": (asks(0.0005), reads(True)),
    "requests-each-20ms": (asks(0.02), reads(True)),
    "uploads": (sends(200_000, 0.5), reads(False)),
}


async def play(client: Peer, server: Peer) -> None:
    async def connect() -> None:
        await asyncio.sleep(random.random())
        await client(*await asyncio.open_connection("127.0.0.1", 8000))

    async with await asyncio.start_server(server, "127.0.0.1", 8000):
        await asyncio.gather(*(connect() for _ in range(CONNECTIONS)))
        await asyncio.sleep(0.3)


def main() -> None:
    subprocess.run(
        ["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1"],
        check=True,
    )
    if subprocess.run(
        [
            "tc",
            "qdisc",
            "add",
            "dev",
            "lo",
            "root",
            "netem",
            "delay",
            "3ms",
            "limit",
            "100000",
        ],
        check=False,
    ).returncode:
        print("the path has no delay")
    for name, (client, server) in WORKLOADS.items():
        capture = subprocess.Popen(
            [
                "tcpdump",
                "-Z",
                "root",
                "-i",
                "lo",
                "-s",
                "96",
                "-w",
                f"{sys.argv[1]}/{name}.pcap",
            ]
        )
        time.sleep(0.5)
        asyncio.run(play(client, server))
        time.sleep(1.2)
        capture.terminate()
        capture.wait()


if __name__ == "__main__":
    main()
