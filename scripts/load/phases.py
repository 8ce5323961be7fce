"""Shows where a run's time went: how long each phase of a batch took on each machine, and what the nodes did meanwhile."""

import argparse
import bisect
import json
import statistics
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path

from judge import delays
from plan import Plan
from watch import Note, read_notes

# A node has analysed a batch once its workers have spent this share of their time until the next one.
DONE_SHARE = 0.95
# Longer than the time between two notes. So much of a batch's end is left out, since its notes have some of the next.
EDGE_S = 0.1

Span = tuple[float, float]


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def print_phase(name: str, batches: Iterable[list[float]]) -> None:
    """Each batch has a time for each machine. Its quantiles are given as their medians over the batches."""
    marks = [[quantile(times, share) for share in (0.5, 0.9, 1)] for times in batches]
    half, most, last = map(statistics.median, zip(*marks))
    print(f"| {name} | {half:.2f} | {most:.2f} | {last:.2f} | {max(times[2] for times in marks):.2f} |")


class NodeTimes:
    """One node's running totals, of which any can be read at any time."""

    def __init__(self, folder: Path) -> None:
        self.notes = read_notes(folder / "threads.jsonl")
        self.times = [note["at"] for note in self.notes]

    def total(self, key: str, at: float) -> float:
        next_one = min(max(bisect.bisect(self.times, at), 1), len(self.times) - 1)
        before, after = self.notes[next_one - 1], self.notes[next_one]
        share = (at - before["at"]) / (after["at"] - before["at"])
        return float(before[key] + share * (after[key] - before[key]))

    def spent(self, key: str, span: Span) -> float:
        return self.total(key, span[1]) - self.total(key, span[0])

    def mean(self, key: str, spans: list[Span]) -> float:
        return sum(self.spent(key, span) for span in spans) / sum(end - begin for begin, end in spans)

    def analysis_time(self, span: Span) -> float:
        wanted = self.total("workers", span[0]) + DONE_SHARE * self.spent("workers", span)
        later = self.notes[bisect.bisect(self.times, span[0]) :]
        return float(min(next(note["at"] for note in later if note["workers"] >= wanted), span[1]) - span[0])


def print_use(nodes: dict[str, NodeTimes], parts: dict[str, list[Span]]) -> None:
    print("\n| Mean of all nodes | " + " | ".join(parts) + " |\n|---|" + "--:|" * len(parts))
    for name, key, unit in [
        ("cores: workers", "workers", 1),
        ("cores: network, TLS and logic", "others", 1),
        ("cores: disk threads", "disk", 1),
        ("cores: the whole machine", "busy", 1),
        ("cores: idle, waiting for the disk", "iowait", 1),
        ("cores: idle otherwise", "idle", 1),
        ("cores: taken by the host", "stolen", 1),
        ("workers that wait for a core", "workers_waiting", 1),
        ("MB/s received", "received", 1e6),
        ("MB/s sent", "sent", 1e6),
    ]:
        means = (statistics.mean(node.mean(key, spans) for node in nodes.values()) for spans in parts.values())
        print(f"| {name} | " + " | ".join(f"{mean / unit:.2f}" for mean in means) + " |")


def print_nodes(nodes: dict[str, NodeTimes], spans: list[Span], shards: dict[str, int]) -> None:
    print(
        "\n| Node | Analysed after, s | Shards | Workers' ms a shard | Cores taken by the host |\n|---|--:|--:|--:|--:|"
    )
    times = {name: statistics.mean(map(node.analysis_time, spans)) for name, node in nodes.items()}
    for name in sorted(times, key=times.__getitem__, reverse=True):
        node = nodes[name]
        work = statistics.mean(node.spent("workers", span) for span in spans) * 1e3 / max(shards[name], 1)
        print(f"| {name} | {times[name]:.2f} | {shards[name]} | {work:.0f} | {node.mean('stolen', spans):.2f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("notes", type=Path, help="as for judge.py")
    parser.add_argument("seconds", type=int, nargs=2, help="the part of the run to look at, from and to")
    args = parser.parse_args()
    plan = Plan.load(args.plan)
    start = int((args.notes / plan.watcher / "start").read_text())
    begin, end = (start + second for second in args.seconds)
    late_tap = plan.tap_name(plan.taps - 1)
    events: list[Note] = [note for path in args.notes.glob("*/batches.jsonl") for note in read_notes(path)]

    # No shard can begin a batch before the late tap has sealed it.
    sealed, released, released_by_start = defaultdict(list), {}, {}
    for note in (note for note in events if note["event"] == "pushed" and begin < note["to_us"] / 1e6 <= end):
        sealed[note["to_us"]].append((note["wall_us"] - note["to_us"]) / 1e6)
        if note["tap"] == late_tap:
            released[note["to_us"]] = released_by_start[note["from_us"]] = note["wall_us"] / 1e6
    answered = defaultdict(list)
    for note in (note for note in events if note["event"] == "answer" and note["step_us"] in released_by_start):
        answered[note["step_us"]].append(note["wall_us"] / 1e6 - released_by_start[note["step_us"]])
    spans = [(own, later - EDGE_S) for own, later in pairwise(sorted(released.values()))]
    nodes = {name: NodeTimes(args.notes / name) for name in plan.node_hosts()}
    analysed = [[node.analysis_time(span) for node in nodes.values()] for span in spans]

    rows = [row for path in args.notes.glob("*/files.json") for row in json.loads(path.read_text())]
    rows = [row for row in rows if begin <= row["seen_us"] / 1e6 < end]
    ends_us, found = sorted(released), delays(args.notes, plan, start, rows)
    exported: dict[int, dict[str, float]] = defaultdict(dict)
    for row, (delay, _, _) in zip(rows, found):
        of_batch, node = exported[bisect.bisect(ends_us, row["seen_us"])], row["name"].partition("-")[0]
        of_batch[node] = max(of_batch.get(node, 0), delay)

    print("| Seconds | Half | 90% | Last | Last, in the worst batch |\n|---|--:|--:|--:|--:|")
    print_phase("taps have sealed a batch, after its end", sealed.values())
    print_phase("nodes have analysed it, after the last tap", analysed)
    print_phase("shards have committed and answered, after the last tap", answered.values())
    print_phase("nodes' records are in the sink, after the last tap", (list(own.values()) for own in exported.values()))
    answers = [time for times in answered.values() for time in times]
    records = [delay for delay, _, count in found for _ in range(count // 100)]
    for name, times in [("the late tap's slice is answered", answers), ("a record is in the sink", records)]:
        print(f"\nUntil {name}: typically {quantile(times, 0.5):.2f} s, and {quantile(times, 0.99):.2f} s for 99%.")

    turns = [span[0] + quantile(times, 0.9) for span, times in zip(spans, analysed)]
    print_use(
        nodes,
        {
            "Until 90% have analysed": [(span[0], turn) for span, turn in zip(spans, turns)],
            "From then to the next batch": [(turn, span[1] + EDGE_S) for span, turn in zip(spans, turns)],
        },
    )
    status = next(note for note in read_notes(args.notes / plan.watcher / "status.jsonl") if note["at"] >= end)
    print_nodes(nodes, spans, dict(zip(plan.node_hosts(), status["shards"])))


if __name__ == "__main__":
    main()
