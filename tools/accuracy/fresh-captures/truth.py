"""Turns the relay's log into truth.csv, with the columns and definitions of the lab captures."""

import csv
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from ipaddress import ip_address
from pathlib import Path
from statistics import fmean

from relay import ACK, RST, SYN, Endpoint, Packet
from workload import Plan

COUNTS = [
    "tap_packets",
    "tap_bytes",
    "tap_retrans",
    "tap_retrans_syn",
    "tap_retrans_traceless",
    "reordered_before_tap_seq",
    "tap_missing_bytes",
    "dropped_before_tap_seq",
    "dropped_between_taps_seq",
    "dropped_after_tap_seq",
    "zero_windows",
    "wire_bytes_retrans",
]


@dataclass
class Row:
    first: Packet
    sent: int = 0
    packets: list[Packet] = field(default_factory=list)

    def offset(self, number: int) -> int:
        return (number - self.first.seq) % 2**32


def split(log: list[Packet]) -> list[Row]:
    """A packet belongs to the latest connection on its ports whose client has reached its number."""
    rows: defaultdict[tuple[Endpoint, Endpoint], list[Row]] = defaultdict(list)
    for packet in log:
        known = rows[(packet.source, packet.target) if packet.c2s else (packet.target, packet.source)]
        if packet.c2s and packet.flags & SYN and all(row.first.seq != packet.seq for row in known):
            known.append(Row(packet))
        number = packet.seq if packet.c2s else packet.ack
        row = next((row for row in reversed(known) if row.offset(number) <= row.sent), known[-1] if known else None)
        if row and packet.c2s and packet.payload and row.offset(number) > row.sent:
            # NAT forgot a connection, and gave its next packet another port.
            known.append(row := Row(packet))
        if row:
            row.packets.append(packet)
            if packet.c2s and packet.span:
                row.sent = max(row.sent, row.offset(number) + packet.span)
    return [row for known in rows.values() for row in known]


def count(packets: list[Packet], syn_sent_before: bool) -> Counter[str]:
    counts: Counter[str] = Counter()
    isn = packets[0].seq - 1 if packets else 0
    highest, highest_shown = int(syn_sent_before), 0
    data: list[tuple[int, int, bool]] = []
    for packet in packets:
        isn = packet.seq if packet.flags & SYN else isn
        start = (packet.seq - isn) % 2**32
        resent = packet.span > 0 and start < highest
        highest = max(highest, start + packet.span) if packet.span else highest
        shown = bool(packet.sightings) and not packet.removed
        counts[f"dropped_{packet.dropped}_seq"] += packet.span > 0
        counts["wire_bytes_retrans"] += resent * packet.payload
        if packet.payload:
            data.append((start, start + packet.payload, shown))
        if shown:
            counts["tap_packets"] += 1
            counts["tap_bytes"] += packet.payload
            counts["tap_retrans"] += resent
            counts["tap_retrans_syn"] += resent and bool(packet.flags & SYN)
            # Neither a repeat nor a hole fill: the taps had shown nothing beyond it.
            counts["tap_retrans_traceless"] += resent and start >= highest_shown
            counts["zero_windows"] += packet.window == 0 and not packet.flags & RST
            highest_shown = highest_shown if packet.flags & RST else max(highest_shown, start + packet.span)
    edge = 1
    for start, end, _ in sorted(each for each in data if each[2]):
        counts["tap_missing_bytes"] += max(0, start - edge)
        edge = max(edge, end)
    counts["tap_missing_bytes"] += max((end for _, end, _ in data), default=1) - edge
    soonest_s: dict[str, float] = {}
    for packet in reversed(packets):
        for tap, time_s in packet.sightings[:1]:
            counts["reordered_before_tap_seq"] += packet.span > 0 and time_s > soonest_s.get(tap, time_s)
            soonest_s[tap] = min(time_s, soonest_s.get(tap, time_s))
    return counts


def plan_of(row: Row, plans: list[Plan]) -> Plan | None:
    """NAT hides the port, but a request names its plan."""
    for packet in row.packets:
        if packet.c2s and packet.payload and row.offset(packet.seq) == 1:
            return plans[int.from_bytes(packet.head[packet.size - packet.payload :][:4])]
    return next((plan for plan in plans if plan.client_port == row.first.source[1]), None)


def write(folder: Path, log: list[Packet], plans: list[Plan]) -> str:
    """Returns how the log compares with the clients' kernels."""
    table, agree = [], []
    first_syn_s = {packet.seq: packet.sent_s for packet in reversed(log) if packet.flags & SYN}
    for row in split(log):
        if not any(packet.sightings and not packet.removed for packet in row.packets):
            continue
        established = any(packet.c2s and packet.flags & (ACK | RST) == ACK for packet in row.packets)
        plan = plan_of(row, plans) if established else None
        midstream = all(packet.removed for packet in row.packets if packet.flags & SYN)
        # NAT may give a repeated SYN another port.
        moved = row.first.sent_s > first_syn_s.get(row.first.seq, row.first.sent_s)
        cells: dict[str, object] = {
            "client_ip": ip_address(row.first.source[0]),
            "client_port": row.first.source[1],
            "server_ip": ip_address(row.first.target[0]),
            "server_port": row.first.target[1],
            "client_isn": None if midstream else row.first.seq,
            "handshake": "midstream" if midstream else "established" if established else "failed",
            "c2s_min_rtt_us": plan.min_rtt_us if plan else None,
            "c2s_mean_rtt_us": round(fmean(plan.smoothed_rtts_us)) if plan and plan.smoothed_rtts_us else None,
        }
        for name in ("c2s", "s2c"):
            packets = [packet for packet in row.packets if packet.c2s == (name == "c2s")]
            taps = {tap for packet in packets if not packet.removed for tap, _ in packet.sightings}
            counts = count(packets, moved and name == "c2s")
            cells[f"{name}_taps"] = "+".join(sorted(taps))
            cells |= {f"{name}_{column}": counts[column] for column in COUNTS}
        if plan:
            agree.append(plan.bytes_retrans == cells["c2s_wire_bytes_retrans"])
        table.append(cells)
    with (folder / "truth.csv").open("w", newline="") as file:
        writer = csv.DictWriter(file, list(table[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(table)
    return f"{len(table)} rows, {len(log)} packets; resent bytes equal the kernel's in {sum(agree)} of {len(agree)}"
