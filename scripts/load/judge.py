"""Checks a run from its machines' notes, and prints its figures. It fails unless every promise held."""

import argparse
import bisect
import json
import re
import statistics
import sys
from collections import Counter
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from plan import Plan
from watch import Note, read_notes

DEADLINE_S = 30
# While the feeds run, 3 s of that must be left to spare.
FLOWING_LIMIT_S = 27
# From a tap's last watermark: the batch that it was filling, `max-lag`, and a second.
GIVE_UP_WITHIN_S = 2 + 24 + 1
# A node learns when a batch was sealed only to within about a heartbeat.
STATUS_ERROR_S = 0.25
# These come from the traffic itself, and not from any fault.
INHERENT_REASONS = {"ambiguous", "overflow"}


def print_timeline(statuses: list[Note], start: int, every_s: int) -> None:
    print("second  taps behind  commits behind  worst delay  late  outbox  tables, GB  shards")
    for note in {int(note["at"] - start) // every_s: note for note in statuses}.values():
        behind = [note["at"] - max(note[key] / 1e6, start) for key in ("oldest_watermark_us", "committed_us")]
        shards = [count for count in note["shards"] if count is not None]
        print(
            f"{note['at'] - start:6.0f} {behind[0]:12.1f} {behind[1]:15.1f} {note['worst_delay_us'] / 1e6:12.1f}"
            f" {note['late_records']:5} {note['outbox_files']:7} {note['table_bytes'] / 1e9:11.1f}"
            f"  {min(shards, default=0)} to {max(shards, default=0)} on {len(shards)}, led by {note['leader']}"
        )


def print_machines(role: str, folders: list[Path], span: tuple[int, int]) -> float:
    """Returns the cores that the role's programs used together."""
    rates: dict[str, list[float]] = {
        "own": [],
        "busy": [],
        "stolen": [],
        "received": [],
        "resent": [],
    }
    resident = 0
    for folder in folders:
        notes = [note for note in read_notes(folder / "machine.jsonl") if span[0] <= note["at"] <= span[1]]
        resident = max([resident] + [note["resident"] for note in notes])
        for key, values in rates.items():
            # A restart sets a program's own count back.
            values.append(sum(max(b[key] - a[key], 0) for a, b in pairwise(notes)) / (span[1] - span[0]))
    rates["received"] = [value / 1e6 for value in rates["received"]]
    text = ", ".join(f"{key} {statistics.median(values):.1f} ({max(values):.1f})" for key, values in rates.items())
    print(f"{role}: cores, MB/s and TCP segments/s, median (most): {text}; peak resident {resident / 1e9:.2f} GB")
    return sum(rates["own"])


def tap_counters(notes: Path, hosts: list[str]) -> Counter[str]:
    """From the last words of the agents on `hosts`, which end with their total."""
    total: Counter[str] = Counter()
    for log in (log for host in hosts for log in (notes / host).glob("*tap*.log")):
        lines = re.findall(r": (read \d+, skipped .*)", log.read_text())
        total.update({name: int(count) for name, count in re.findall(r"(\w+) (\d+)", lines[-1])} if lines else {})
    return total


def give_up(notes: Path, plan: Plan) -> tuple[float, float]:
    """Where the lost taps' watermarks stopped, and when the cluster went on without them, both in microseconds."""
    if plan.strict_clock or not plan.lost_tap_hosts:
        return float("inf"), 0
    lines = (line for log in notes.glob("*/node.log") for line in log.open() if "going on without tap" in line)
    at = min(datetime.strptime(line.split()[0], "%Y-%m-%dT%H:%M:%S.%f%z").timestamp() for line in lines)
    statuses = read_notes(notes / plan.watcher / "status.jsonl")
    mark_us = next(note["oldest_watermark_us"] for note in reversed(statuses) if note["at"] < at)
    return mark_us, min(at * 1e6, mark_us + GIVE_UP_WITHIN_S * 1e6)


def has_late_packets(row: Note) -> bool:
    return "tap_behind" in (row["reasons"] or "") and row["scope"] == "own_taps"


def delays(notes: Path, plan: Plan, start: int, rows: list[Note], time: str = "at") -> list[tuple[float, float, int]]:
    """For each row: its delay from the late tap's watermark to the listing that first showed its file, the time
    of that listing, and its records. Past a lost tap's last watermark, no deadline begins until that tap is given up.
    Nor does that of a record with late packets until the cut ends.

    With `time="absent_at"` it goes by the last listing that lacked the file, which gives the least possible delay."""
    watcher, (lost_from_us, given_up_us) = notes / plan.watcher, give_up(notes, plan)
    # A watcher that was started again lists files a second time.
    arrivals = {Path(note["key"]).name: note[time] for note in reversed(read_notes(watcher / "arrivals.jsonl"))}
    batches = json.loads(next(notes.glob("*/watermarks.json")).read_text())
    ends_us = [to_us for to_us, _ in batches]
    found = []
    for row in rows:
        passed_us = batches[min(bisect.bisect_right(ends_us, row["seen_us"]), len(batches) - 1)][1]
        if row["seen_us"] >= lost_from_us:
            passed_us = max(passed_us, given_up_us)
        if plan.cut_ends_at is not None and has_late_packets(row):
            passed_us = max(passed_us, (start + plan.cut_ends_at) * 1e6)
        arrived = arrivals.get(row["name"], float("inf"))
        found.append((arrived - passed_us / 1e6, arrived, row["records"]))
    return found


def check(notes: Path, plan: Plan, ledger: Note, start: int, end: int, excused: set[str]) -> list[str]:
    """Returns what failed."""
    rows = [row for path in notes.glob("*/files.json") for row in json.loads(path.read_text())]
    lost = tap_counters(notes, plan.lost_tap_hosts)
    taps = tap_counters(notes, [host for host in plan.tap_machines() if host not in plan.lost_tap_hosts])
    records = sum(row["records"] for row in rows)
    # Of a lost tap's packets, the sink must have exactly those that were acknowledged.
    packets = [
        taps["read"] + lost["counted"],
        taps["counted"] + lost["counted"],
        ledger["packets"],
        sum(row["sightings"] for row in rows),
    ]
    print(f"taps: {dict(taps)}; lost taps: {dict(lost)}\nread, counted, in the ledger, in the sink: {packets}")
    reasons: Counter[str] = Counter()
    for row in rows:
        reasons.update(dict.fromkeys(re.findall(r"\w+", row["reasons"] or ""), row["records"]))
    print(f"records: {records} in the sink, {ledger['records']} in the ledger; partial: {dict(reasons)}")
    found = delays(notes, plan, start, rows)
    late = sum(count for delay, _, count in found if delay > DEADLINE_S)
    worst: dict[float, float] = {}
    for delay, arrived, _ in sorted(found):
        worst[(min(arrived, 1e10) - start) // 10 * 10] = delay
    print(
        "worst delay by second:",
        ", ".join(f"{at:.0f}: {worst[at]:.1f}" for at in sorted(worst)),
    )
    print(f"worst delay {max(found)[0]:.2f} s, {late} late; median of files {median_of_files(found):.1f} s")
    # `status` dates late packets by when a shard has taken them, which the notes do not show.
    least = delays(notes, plan, start, [row for row in rows if not has_late_packets(row)], "absent_at")
    surely_late = sum(count for delay, _, count in least if delay > DEADLINE_S + STATUS_ERROR_S)
    print(f"late by `status`: {ledger['late_records']}; by the listings: {surely_late} to {late}")
    # The end of the feeds closes every open connection at once, which a real cluster never sees.
    flowing = [(delay, count) for delay, arrived, count in found if arrived < end]
    flowing_late = sum(count for delay, count in flowing if delay > DEADLINE_S)
    worst_flowing = max((delay for delay, _ in flowing), default=0)
    print(f"before the feeds ended: worst delay {worst_flowing:.2f} s, {flowing_late} late")
    verdicts = [path.read_text() for path in notes.glob("*/verify.log")]
    print(*(line for text in verdicts for line in text.splitlines()[:4]), sep="\n")
    # A site cut takes a failover, and a wait for its taps.
    flowing_limit_s = DEADLINE_S if plan.cuts_taps else FLOWING_LIMIT_S
    failed = {
        "the counters do not balance": len(set(packets)) > 1 or records != ledger["records"],
        "records are partial for a fault": bool(reasons.keys() - excused),
        "packets were refused or dropped": taps["refused"] + taps["dropped"] > 0,
        "records are late": late > 0,
        "`status` counts late records": plan.strict_clock and ledger["late_records"] > 0,
        "`status` counts too few late records": plan.strict_clock and ledger["late_records"] < surely_late,
        f"a record took over {flowing_limit_s} s while the feeds ran": worst_flowing > flowing_limit_s,
        "the sample was not found true": not any(text.endswith("exit status 0\n") for text in verdicts),
    }
    return [what for what, holds in failed.items() if holds]


def median_of_files(found: list[tuple[float, float, int]]) -> float:
    return statistics.median({arrived: delay for delay, arrived, _ in sorted(found)}.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument(
        "notes",
        type=Path,
        help="holds each machine's --out folder, named after the machine",
    )
    parser.add_argument("--every", type=int, default=10, help="seconds between the timeline's lines")
    parser.add_argument(
        "--excuse", action="append", default=[], help="a partial reason that the run was meant to cause"
    )
    parser.add_argument("--hit", action="append", default=[], help="a node that a fault hit, and that may be fenced")
    args = parser.parse_args()
    plan = Plan.load(args.plan)
    watcher = args.notes / plan.watcher
    start, statuses = (
        int((watcher / "start").read_text()),
        read_notes(watcher / "status.jsonl"),
    )
    end, ledger = min(start + plan.seconds, int(statuses[-1]["at"])), statuses[-1]
    print_timeline([note for note in statuses if start <= note["at"] < end + 40], start, args.every)
    packets = max(ledger["packets"], 1)
    for role, hosts in [
        ("nodes", plan.node_hosts()),
        ("taps", plan.tap_machines()),
    ]:
        cores = print_machines(role, [args.notes / host for host in hosts], (start, end))
        print(f"  {cores:.1f} cores in all, {cores * (end - start) * 1e9 / packets:.1f} ns a packet")
    print(
        f"{packets / (end - start) / 1e6:.1f} M packets/s, each with {ledger['sent_bytes'] / packets:.2f} B sent"
        f" and {ledger['committed_bytes'] / packets:.2f} B committed; at most",
        {key: max(note[key] for note in statuses) for key in ("established", "half_open", "table_bytes")},
    )
    fencings = [line for log in sorted(args.notes.glob("*/node.log")) for line in log.open() if "fencing node" in line]
    print(*fencings, sep="", end="")
    wronged = set(re.findall(r"fencing node (\S+):", "".join(fencings))) - set(args.hit)
    is_read = any(args.notes.glob("*/watermarks.json"))
    excused = INHERENT_REASONS | set(args.excuse)
    failures = check(args.notes, plan, ledger, start, end, excused) if is_read else ["the sink has not been read back"]
    failures += ["shards were paused"] if any(note["paused_shards"] for note in statuses) else []
    failures += [f"the healthy node {node} was fenced" for node in sorted(wronged)]
    sys.exit("; ".join(failures) or None)


if __name__ == "__main__":
    main()
