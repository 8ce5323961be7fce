"""Turns the relay's log into each tap's file. Checksums are left as the sender made them."""

import struct
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from random import Random

from relay import ACK, PSH, Endpoint, Packet
from scenarios import Scenario

EPOCH_NS = 1_800_000_000 * 10**9
GRO_WAIT_S = 0.001


@dataclass
class Frame:
    time_s: float
    packet: Packet
    hops: int
    merged_bytes: int = 0

    def encode(self, offset_s: float) -> bytes:
        head, size = bytearray(self.packet.head), self.packet.size + self.merged_bytes
        if head[0] >> 4 == 4:
            head[2:4], head[8], ethertype = size.to_bytes(2), head[8] - self.hops, 0x0800
        else:
            head[4:6], head[7], ethertype = (size - 40).to_bytes(2), head[7] - self.hops, 0x86DD
        seconds, nanoseconds = divmod(EPOCH_NS + round((self.time_s + offset_s) * 1e9), 10**9)
        return struct.pack("<4I12x", seconds, nanoseconds, len(head) + 14, size + 14) + ethertype.to_bytes(2) + head


def cut_gaps(log: list[Packet], random: Random) -> None:
    """Removes single packets, and all of a few outages of one tap."""
    outages = [(*random.choice(log).sightings[0], random.uniform(0.01, 0.08)) for _ in range(8)]
    for packet in log:
        tap, at_s = packet.sightings[0]
        in_outage = any(tap == out and 0 <= at_s - start_s < span_s for out, start_s, span_s in outages)
        packet.removed = in_outage or random.random() < 0.02


def merge(frames: list[Frame]) -> list[Frame]:
    """Joins consecutive segments as GRO does: same ACK and options, up to a PSH or a short segment."""

    def options(packet: Packet) -> bytes:
        return packet.head[40 if packet.head[0] >> 4 == 4 else 60 : packet.size - packet.payload]

    merged: list[Frame] = []
    growing: dict[tuple[Endpoint, Endpoint], Frame] = {}
    for frame in frames:
        packet = frame.packet
        first = growing.pop((packet.source, packet.target), None)
        if (
            first
            and packet.flags & ~PSH == ACK
            and 0 < packet.payload <= first.packet.payload
            and packet.seq == (first.packet.seq + first.packet.payload + first.merged_bytes) % 2**32
            and (packet.ack, options(packet)) == (first.packet.ack, options(first.packet))
            and frame.time_s - first.time_s < GRO_WAIT_S
        ):
            first.merged_bytes += packet.payload
        else:
            merged.append(first := frame)
        if packet.flags == ACK and packet.payload == first.packet.payload > 0:
            growing[packet.source, packet.target] = first
    return merged


def write(folder: Path, log: list[Packet], scenario: Scenario, random: Random) -> None:
    taps: defaultdict[str, list[Frame]] = defaultdict(list)
    for packet in log:
        for hops, (tap, time_s) in enumerate([] if packet.removed else packet.sightings, start=1):
            taps[tap].append(Frame(time_s, packet, hops))
    for tap, frames in taps.items():
        frames.sort(key=lambda frame: frame.time_s)
        if scenario.gro:
            frames = merge(frames)
        if tap == "A" and scenario.mirror_ttl_drop is not None:
            copy_s = 0.0
            for frame in list(frames):
                copy_s = max(copy_s + 1e-7, frame.time_s + random.uniform(2e-6, 80e-6))
                frames.append(Frame(copy_s, frame.packet, frame.hops + scenario.mirror_ttl_drop))
            frames.sort(key=lambda frame: frame.time_s)
        offset_s = {"B": scenario.offset_b_s, "C": scenario.offset_c_s}.get(tap, 0)
        header = struct.pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, 128, 1)
        (folder / f"tap-{tap}.pcap").write_bytes(header + b"".join(frame.encode(offset_s) for frame in frames))
