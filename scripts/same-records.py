#!/usr/bin/env python3
"""Checks that two builds give the same records and reports, in any order. It needs `duckdb`.

    scripts/same-records.py OLD-CROSSTAP NEW-CROSSTAP [FOLDER]...

The inputs are generated traffic of many kinds, and every folder below a FOLDER that has a case.json or tap-* captures.
A case.json may give the `files` and `options` of `analyze`.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

PROFILES = [
    "full,scale=0.00005,taps=14,duration=45s",
    "carrier,pps=30k,packets=60,taps=14,duration=30s,clock-skew=200ms",
    "carrier,pps=20k,packets=10,taps=5,duration=25s",
    "carrier,pps=40k,taps=4,duration=25s,loss=8%,pair-loss=15%,reorder=5%,clock-skew=20ms",
    "syn-burst-answered,scale=0.00002,taps=7,duration=40s",
    "lone-syns,pps=20k,taps=3",
    "nat,scale=0.02,taps=4",
    "elephant,pps=10k,elephant=1G,taps=4,duration=5s",
    "silences,scale=0.2,taps=4",
]
REPORTS = ["asymmetry", "loss", "loss --by minute", "rtt", "handshakes", "handshakes --by minute", "links", "gaps"]


def run(*command: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL, check=False)


def digest_of_records(sink: Path) -> str:
    if not any(sink.glob("connections/**/*.parquet")):
        return "none"
    files = f"{sink}/connections/**/*.parquet".replace("'", "''")
    query = f"SELECT count(*), sum(md5_number_lower(r::VARCHAR)) FROM read_parquet('{files}') r"
    return subprocess.check_output(["duckdb", "-csv", "-noheader", "-c", query], text=True).strip()


def answers(crosstap: Path, sink: Path, exit_code: int) -> dict[str, object]:
    found: dict[str, object] = {"exit code": exit_code, "records": digest_of_records(sink)}
    for report in REPORTS if found["records"] != "none" else []:
        result = run(crosstap, "report", *report.split(), sink, "--format", "jsonl")
        result.check_returncode()
        found[f"report {report}"] = [json.loads(line) for line in result.stdout.splitlines()]
    return found


def agree(old: object, new: object) -> bool:
    """A report's rows may come in any order, and may have gained columns."""
    if isinstance(old, list) and isinstance(new, list) and old:
        old, new = (sorted(str([row.get(column) for column in old[0]]) for row in rows) for rows in (old, new))
    return old == new


@dataclass
class Comparison:
    old: Path
    new: Path
    with_cluster: bool

    def differences(self, source: str | Path) -> list[str]:
        """The answers that differ, for a generator's profile or a folder of captures."""
        with tempfile.TemporaryDirectory() as name:
            scratch = Path(name)
            arguments = self.generate(source, scratch) if isinstance(source, str) else arguments_of(source)
            old, new = (
                answers(build, sink, run(build, "analyze", *arguments, "--out", sink).returncode)
                for build, sink in [(self.old, scratch / "old"), (self.new, scratch / "new")]
            )
            found = [answer for answer in old if not agree(old[answer], new.get(answer))]
            if isinstance(source, str) and old["records"] == "none":
                found.append("there is no record to compare")
            if self.with_cluster and isinstance(source, str):
                exit_code = run(self.new, "demo", *arguments, "--dir", scratch / "demo").returncode
                cluster = answers(self.new, scratch / "demo/records", exit_code)
                found += [f"the cluster's {answer}" for answer in old if not agree(old[answer], cluster.get(answer))]
            return found

    def generate(self, profile: str, scratch: Path) -> list[str | Path]:
        run(self.old, "gen", profile, "--out", scratch / "traffic").check_returncode()
        return [*sorted(scratch.glob("traffic/*.pcap"))]


def arguments_of(folder: Path) -> list[str | Path]:
    description = folder / "case.json"
    if not description.exists():
        return [*sorted(folder.glob("tap-*"))]
    case = json.loads(description.read_text())
    named = (entry.rpartition("=") for entry in case.get("files", []))
    files = [f"{tap}{equals}{folder / name}" for tap, equals, name in named]
    return [*case.get("options", []), *(files or map(str, sorted(set(folder.iterdir()) - {description})))]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    parser.add_argument("folders", type=Path, nargs="*")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: a new one")
    parser.add_argument("--cluster", action="store_true", help="also send the generated traffic through `demo`")
    args = parser.parse_args()
    marks = (mark for top in args.folders for name in ["case.json", "tap-*"] for mark in top.rglob(name))
    sources: list[str | Path] = [f"{profile},seed={args.seed}" for profile in PROFILES]
    sources += sorted({mark.parent for mark in marks})
    comparison, failures = Comparison(args.old.resolve(), args.new.resolve(), args.cluster), 0
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for source, differences in zip(sources, pool.map(comparison.differences, sources), strict=True):
            if differences:
                failures += 1
                print(f"{source}: {'; '.join(differences)}", flush=True)
    print(f"{len(sources) - failures} of {len(sources)} inputs give the same answers")
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
