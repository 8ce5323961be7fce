"""The applications at both ends."""

import asyncio
import socket
import struct
from contextlib import suppress
from dataclasses import dataclass, field
from random import Random

from hosts import Host
from relay import SILENT_PORT
from scenarios import Scenario

OPEN_PORT, CLOSED_PORT = 443, 81
START_WITHIN_S, GIVE_UP_S = 10, 28
TCPI_UNACKED, TCPI_RTT, TCPI_MIN_RTT, TCPI_BYTES_RETRANS = 24, 68, 148, 208
RTT_POLL_S = 0.02


@dataclass
class Plan:
    host: Host
    client: str
    server: str
    port: int
    start_s: float
    congestion: bytes
    # The bytes up and down, and the pause after them. A request begins with the plan's index.
    rounds: list[tuple[int, int, float]]
    close: str
    idle: str
    polls_rtt: bool
    # From the client's kernel.
    client_port: int = 0
    min_rtt_us: int | None = None
    bytes_retrans: int | None = None
    smoothed_rtts_us: list[int] = field(default_factory=list)


def make_plan(random: Random, scenario: Scenario, clients: list[Host], server: Host) -> Plan:
    def size(least: int, most: int) -> int:
        return int(least * (most / least) ** random.random())

    workloads = [
        [(size(100, 2000), size(200, 60_000), 0.0)],
        [(size(100, 600), size(30_000, 1_500_000), 0.0)],
        [(size(30_000, 1_500_000), size(50, 500), 0.0)],
        [(size(40, 5000), size(40, 20_000), random.uniform(0, 0.4)) for _ in range(random.randint(3, 12))],
        [],
    ]
    rounds = random.choices(workloads, [8, 1, 1, 0, 0] if scenario.nat else [7, 4, 3, 5, 1])[0]
    idle = random.choice(["stall", "keepalive", "silence", ""]) if scenario.idle else ""
    if idle:
        pause_s = {"stall": 0, "keepalive": random.uniform(3, 8), "silence": 20}[idle]
        rounds = [(200, 400_000 if idle == "stall" else 3000, pause_s), (200, 3000, 0)]
    if scenario.uploads:
        rounds = [(size(1_000_000, 3_000_000), size(50, 500), 0.0)]
    host = random.choices(clients, [6, 3, 1])[0]
    ours, theirs = (host.v6, server.v6) if random.random() < 0.45 else (host.v4, server.v4)
    return Plan(
        host=host,
        client=random.choice(ours),
        server=theirs[0] if scenario.nat else random.choice(theirs),
        port=random.choices([OPEN_PORT, CLOSED_PORT, SILENT_PORT], [8, scenario.failures, scenario.failures])[0],
        start_s=random.uniform(0, START_WITHIN_S),
        congestion=random.choice([b"cubic", b"bbr", b"reno"]),
        rounds=rounds,
        close=random.choices(["client", "server", "reset"], [5, 4, 1])[0] if rounds else "client",
        idle=idle,
        polls_rtt=scenario.uploads,
    )


async def receive(connection: socket.socket, count: int) -> bytes:
    data = bytearray()
    while len(data) < count:
        more = await asyncio.get_running_loop().sock_recv(connection, count - len(data))
        if not more:
            raise ConnectionResetError
        data += more
    return bytes(data)


async def answer(connection: socket.socket, plans: list[Plan]) -> None:
    loop = asyncio.get_running_loop()
    with connection, suppress(OSError):
        plan = plans[int.from_bytes(await receive(connection, 4))]
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, plan.congestion)
        for number, (up, down, _) in enumerate(plan.rounds):
            await receive(connection, up - 4 * (number == 0))
            await loop.sock_sendall(connection, bytes(down))
        if plan.close != "server":
            await receive(connection, 1)


async def ask(index: int, plan: Plan) -> None:
    loop = asyncio.get_running_loop()
    await asyncio.sleep(plan.start_s)
    with plan.host.open_socket(socket.AF_INET6 if ":" in plan.client else socket.AF_INET) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, plan.congestion)
        if plan.idle == "stall":
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 20_000)
        if plan.idle == "keepalive":
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        plan.client_port = 30_000 + index
        connection.bind((plan.client, plan.client_port))
        with suppress(OSError):
            async with asyncio.timeout(GIVE_UP_S if plan.port == OPEN_PORT else 8):
                await loop.sock_connect(connection, (plan.server, plan.port))
                if plan.polls_rtt:
                    poll_rtt(connection, plan)
                for up, down, pause_s in plan.rounds:
                    await loop.sock_sendall(connection, index.to_bytes(4) + bytes(up - 4))
                    await asyncio.sleep(2 * (plan.idle == "stall"))
                    await receive(connection, down)
                    await asyncio.sleep(pause_s)
                if plan.close == "reset":
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    return read_counters(connection, plan)
                if plan.close == "client":
                    connection.shutdown(socket.SHUT_WR)
                await loop.sock_recv(connection, 1)
        read_counters(connection, plan)


def poll_rtt(connection: socket.socket, plan: Plan) -> None:
    """Notes the kernel's smoothed RTT whenever data is in flight, until the socket is closed."""
    if connection.fileno() < 0:
        return
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
    if struct.unpack_from("I", info, TCPI_UNACKED)[0]:
        plan.smoothed_rtts_us += struct.unpack_from("I", info, TCPI_RTT)
    asyncio.get_running_loop().call_later(RTT_POLL_S, poll_rtt, connection, plan)


def read_counters(connection: socket.socket, plan: Plan) -> None:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
    (plan.min_rtt_us,) = struct.unpack_from("I", info, TCPI_MIN_RTT)
    (plan.bytes_retrans,) = struct.unpack_from("Q", info, TCPI_BYTES_RETRANS)


async def play(plans: list[Plan], server: Host) -> None:
    async def serve(listener: socket.socket) -> None:
        answers = []
        while True:
            connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            answers.append(asyncio.create_task(answer(connection, plans)))

    with server.open_socket(socket.AF_INET6) as listener:
        listener.bind(("::", OPEN_PORT))
        listener.listen(500)
        serving = asyncio.create_task(serve(listener))
        await asyncio.gather(*(ask(index, plan) for index, plan in enumerate(plans)))
        await asyncio.sleep(2)
        serving.cancel()
