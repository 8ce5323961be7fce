"""Carries packets between the hosts, and logs each one's fate."""

import heapq
import os
import select
import socket
import struct
import time
from collections import defaultdict
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from random import Random

from scenarios import Scenario

FIN, SYN, RST, PSH, ACK = 1, 2, 4, 8, 16
SILENT_PORT = 23
ROUTE_CHANGE_S = 5
# What a snap length of 128 leaves after the Ethernet header.
HEAD_BYTES = 114

Endpoint = tuple[bytes, int]


@dataclass
class Packet:
    head: bytes
    size: int
    sent_s: float
    source: Endpoint
    target: Endpoint
    seq: int
    ack: int
    flags: int
    window: int
    payload: int
    c2s: bool
    # Each tap that it crossed, with the time.
    sightings: list[tuple[str, float]] = field(default_factory=list)
    dropped: str = ""
    removed: bool = False

    @property
    def span(self) -> int:
        return self.payload + bool(self.flags & SYN) + bool(self.flags & FIN)


def parse(data: bytes, sent_s: float, c2s: bool) -> Packet | None:
    if data[0] >> 4 == 4:
        protocol, source, target, at = data[9], data[12:16], data[16:20], 20
    else:
        protocol, source, target, at = data[6], data[8:24], data[24:40], 40
    if protocol != socket.IPPROTO_TCP:
        return None
    from_port, to_port, seq, ack, offset, flags, window = struct.unpack_from("!HHIIBBH", data, at)
    payload = len(data) - at - (offset >> 4) * 4
    ends = (source, from_port), (target, to_port)
    return Packet(data[:HEAD_BYTES], len(data), sent_s, *ends, seq, ack, flags, window, payload, c2s)


@dataclass
class Link:
    """One direction between two addresses."""

    to_tap_s: float
    from_tap_s: float
    bytes_per_s: float
    loss: float
    # How much sooner the second of two parallel taps is reached.
    shortcut_s: float
    free_s: float = 0
    burst: int = 0


class Relay:
    def __init__(self, scenario: Scenario, seed: int, rtt_ms: list[float], loss: float) -> None:
        self.scenario, self.seed, self.rtt_ms, self.loss = scenario, seed, rtt_ms, loss
        self.random = Random(seed)
        self.links: defaultdict[frozenset[bytes], list[Link]] = defaultdict(self.new_links)
        self.start_s = time.monotonic()

    def new_links(self) -> list[Link]:
        least, most = self.rtt_ms
        one_way_s = least * (most / least) ** self.random.random() / 2000
        rate = self.random.choice([4e6, 10e6] if self.scenario.uploads else [10e6, 30e6, 80e6, 200e6]) / 8
        loss = self.loss * self.random.choice([0, 0.5, 1, 3])
        splits = [one_way_s * self.random.uniform(0.1, 0.9) for _ in range(2)]
        return [Link(s, one_way_s - s, rate, loss, min(s * self.random.uniform(0, 0.3), 0.003)) for s in splits]

    def loses(self, link: Link, packet: Packet, share: float) -> bool:
        if share == 0:
            return False
        if link.burst > 0:
            link.burst -= 1
            return True
        lost = self.random.random() < link.loss * share
        if lost and packet.size == 1500 and self.random.random() < 0.2:
            link.burst = self.random.randint(1, 3)
        return lost

    def carry(self, packet: Packet) -> float | None:
        """Decides a packet's whole journey, and returns when it arrives."""
        scenario, link = self.scenario, self.links[frozenset([packet.source[0], packet.target[0]])][packet.c2s]
        if link.free_s - packet.sent_s > scenario.queue_s or self.loses(link, packet, scenario.loss_before):
            packet.dropped = "before_tap"
            return None
        link.free_s = max(link.free_s, packet.sent_s) + packet.size / link.bytes_per_s
        at_s = link.free_s + link.to_tap_s
        if self.random.random() < link.loss * scenario.reorder:
            at_s += self.random.uniform(0.0003, 0.004)
        route, (tap, other) = (scenario.c2s, "AC") if packet.c2s else (scenario.s2c, "BD")
        changed = route == "change" and packet.sent_s > self.start_s + ROUTE_CHANGE_S
        if changed or (route == "spray" and self.random.random() < 0.5):
            tap, at_s = other, at_s - link.shortcut_s
        if route != "none":
            packet.sightings.append((tap, at_s))
        if route == "series":
            if self.loses(link, packet, scenario.loss_between):
                packet.dropped = "between_taps"
                return None
            packet.sightings.append((other, at_s + link.from_tap_s / 2))
        if packet.target[1] == SILENT_PORT:
            return None
        if self.loses(link, packet, scenario.loss_after):
            packet.dropped = "after_tap"
            return None
        return at_s + link.from_tap_s

    def run(self, tuns: dict[bytes, int], server_tun: int, control: Connection) -> None:
        """Relays until `control` is written to, and answers with the log."""
        log: list[Packet] = []
        due: list[tuple[float, int, int, bytes]] = []
        watched = [*set(tuns.values()), control.fileno()]
        while True:
            while due and due[0][0] <= time.monotonic():
                _, _, tun, data = heapq.heappop(due)
                os.write(tun, data)
            ready, _, _ = select.select(watched, [], [], max(0, due[0][0] - time.monotonic()) if due else None)
            if control.fileno() in ready:
                return control.send(log)
            for tun in ready:
                data = os.read(tun, 2000)
                if packet := parse(data, time.monotonic(), tun != server_tun):
                    log.append(packet)
                    if arrival_s := self.carry(packet):
                        heapq.heappush(due, (arrival_s, len(log), tuns[packet.target[0]], data))
