"""Accounts for the bytes of version 4 deltas, and fits the widths of their numbers.

Usage: fit-widths.py crates/tcp/src/stored/widths.rs DELTA...

The deltas come from `tracker load --dump`, built with that file. A new file goes to
standard output, and the account to standard error. New widths need a new state version.
"""

import itertools
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

GROUPS = {
    "timing": "span, RTT sum, samples, highest, lowest, minimum, maximum, rare bytes",
    "packets": "packets, bytes, TSval, IP ID, hash, silence, ACK, flags",
    "loss": "counts, repeated, refilled, unexplained, rare counts, sample, awaited, age",
    "start": "high span, high sum, first, high first, handshake, two sides, kind",
    "fixed": "ISN, habits, high packets, high bytes, tap, TTL, MSS, first ACK",
    "copies": "copies, bytes, segments, unused, probe, its age, shape, joining packet",
    "view": "counts, rare counts, refilled, repeated, since, delay, missed, pending",
    "vantage": "tap and TTL, start, TSval, latest, next, ACK, fingerprint, states",
}
COMMON = [0, 1, 2, 1, 2, 3, 4, 4, 5, 5]
KINDS = ["WHOLE", "PATCH"]
HEAD = """//! The usual widths of each lane's numbers, in bits. They are part of the stored format.
//!
//! journal/experiments/fit-widths.py wrote this file. A poor fit costs bytes, and nothing else.

use super::code::GroupWidths;"""
FOUND = re.findall(r"\[(\d+), (\d+), (\d+), (\d+)\]", Path(sys.argv[1]).read_text())
OLD = [[*map(int, widths), 32] for widths in FOUND]

lengths: defaultdict[int, Counter[int]] = defaultdict(Counter)
sizes: Counter[tuple[str, str]] = Counter()
counts: Counter[str] = Counter()


class Delta:
    def __init__(self, data: bytes) -> None:
        self.data, self.at, self.counted = data, 0, 0

    def take(self, size: int = 8) -> int:
        self.at += size
        return int.from_bytes(self.data[self.at - size : self.at], "little")

    def end_of_body(self) -> int:
        length = self.take(1)
        return (self.take() if length == 255 else length) + self.at

    def count(self, kind: str, part: str, end: int) -> None:
        sizes[kind, part] += end - self.counted
        self.at = self.counted = end

    def change(self, kind: int, end: int) -> None:
        self.count(KINDS[kind], "head", self.at)
        word, used = int.from_bytes(self.data[self.at : end], "little"), 0

        def bits(width: int) -> int:
            nonlocal used
            used += width
            return word >> (used - width) & ((1 << width) - 1)

        for first in itertools.count(0, 8):
            groups = [first + at for at in range(8) if bits(1)]
            for group, lane in [(g, n) for g in groups for n in range(8) if bits(1)]:
                row = COMMON[group] if group < len(COMMON) else 6 + group % 2
                place = kind * 64 + row * 8 + lane
                width = next(width for width in OLD[place] if bits(1))
                lengths[place][bits(width).bit_length()] += 1
            if not bits(1):
                break
        self.count(KINDS[kind], "masks and numbers", self.at + (used + 7) // 8)
        self.count(KINDS[kind], "rare parts and baseline", end)
        counts[KINDS[kind]] += 1

    def store(self, key: int) -> None:
        for _ in range(self.take()):
            self.take(1 + key)
            self.count("compact", "", self.end_of_body())
            counts["compact"] += 1
        for _ in range(self.take()):
            flags = self.take(1 + key) % 256
            end = self.end_of_body()
            self.take((flags >> 6 & 1) + 8 * (flags >> 7))
            self.change(0, end)
        for _ in range(self.take()):
            rows, base = self.take(), self.take()
            self.at += rows * key
            for _ in range(rows):
                self.at += self.data[self.at] if base == 2**64 - 1 else 12
            self.count("brief", "", self.at)
            counts["brief"] += rows
        self.take(self.take())

    def read(self) -> None:
        """It must have no outages and no evictions."""
        self.take(2 + 8 * 8)
        end = self.take() + self.at
        while self.at < end:
            self.take(2 + self.data[self.at] % 2)
            self.change(1, self.end_of_body())
        self.take(4 * 8)
        self.store(12)
        self.store(36)
        self.count("dormant", "", len(self.data))


def fit(seen: Counter[int]) -> list[int]:
    """Other traffic has other sizes, so a fifth of the weight goes to the neighbours."""
    if not seen:
        return [0, 7, 14, 22]
    weights = [0.0] * 33
    # The largest lengths of a random field halve in number. It is never wider than that.
    longest = max(seen)
    limit = longest if seen[longest] > seen.total() / 3 else 32
    for length, count in seen.items():
        for shift, share in [(0, 0.8), (-2, 0.05), (2, 0.1), (5, 0.05)]:
            weights[min(max(length + shift, 0), limit) if length else 0] += (
                count * share
            )
    up_to = [0.0, *itertools.accumulate(weights)]

    def cost(edges: tuple[int, ...]) -> tuple[float, list[int]]:
        pairs = itertools.pairwise((-1, *edges))
        classes = sorted(
            ((up_to[b + 1] - up_to[a + 1], b) for a, b in pairs), reverse=True
        )
        usual = sum(
            mass * (zeros + 1 + width) for zeros, (mass, width) in enumerate(classes)
        )
        return usual + 37 * (up_to[33] - up_to[edges[-1] + 1]), [
            width for _, width in classes
        ]

    return min(map(cost, itertools.combinations(range(33), 4)))[1]


def main() -> None:
    for path in sys.argv[2:]:
        Delta(Path(path).read_bytes()).read()
    for (name, part), size in sorted(sizes.items()):
        each, share = size / max(counts[name], 1), size / sizes.total()
        print(
            f"{name} {part}: {counts[name]} x {each:.1f} B, {share:.1%}",
            file=sys.stderr,
        )
    print(HEAD)
    for kind, name in enumerate(KINDS):
        print(f"\n#[rustfmt::skip]\npub(super) const {name}: [GroupWidths; 8] = [")
        for row, (group, lanes) in enumerate(GROUPS.items()):
            widths = [
                str(fit(lengths[kind * 64 + row * 8 + lane])) for lane in range(8)
            ]
            print(f"    // {group}: {lanes}")
            print(f"    [{', '.join(widths[:4])},\n     {', '.join(widths[4:])}],")
        print("];")


main()
