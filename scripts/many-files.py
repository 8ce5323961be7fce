#!/usr/bin/env python3
"""Times `analyze` and `demo` on 140 files of real TCP, in alternating runs of several builds.

    scripts/many-files.py LAB-FOLDER CROSSTAP [OTHER-CROSSTAP]...

LAB-FOLDER has a folder for each scenario, with tap-*.pcap[.gz] and truth.csv. Each set of files is made of copies
of the scenarios, and each copy has server addresses of its own. It prints the median seconds of CPU and on the clock,
and each speed as a multiple of the first build's. It fails unless every run counts every connection and packet.
"""

import argparse
import gzip
import os
import re
import resource
import shutil
import statistics
import struct
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random

TAPS = 140
SCENARIOS = ["asymmetric-clean", "loss-after-tap", "loss-before-tap", "reorder-before-tap", "capture-gaps"]
START_NS = 1_767_225_600 * 10**9
FILE_HEADER = struct.pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, 128, 1)
SERVER_PREFIXES = (bytes([198, 51, 100]), bytes.fromhex("20010db80005"))


@dataclass
class Shape:
    copies: int
    # Each direction of a connection goes to a tap of its own choice. Otherwise each file is one whole capture.
    by_flow: bool
    # The copies start within this time.
    spread_s: int
    gzip: bool


SHAPES = {
    "whole": Shape(70, by_flow=False, spread_s=0, gzip=False),
    "whole-gzip": Shape(70, by_flow=False, spread_s=0, gzip=True),
    "small": Shape(70, by_flow=True, spread_s=0, gzip=False),
    "medium": Shape(200, by_flow=True, spread_s=20, gzip=False),
    "large": Shape(700, by_flow=True, spread_s=20, gzip=False),
    "large-gzip": Shape(700, by_flow=True, spread_s=20, gzip=True),
}


@dataclass(slots=True)
class Frame:
    """A pcap record without its time, and cut where two bytes of the server's address stand."""

    time_ns: int
    before: bytes
    after: bytes
    flow: int


@dataclass
class Scenario:
    taps: list[list[Frame]]
    connections: int


def read_frames(path: Path) -> Iterator[Frame]:
    data = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    assert data[:4] == FILE_HEADER[:4], f"{path} is not pcap in nanoseconds"
    at = len(FILE_HEADER)
    while at < len(data):
        seconds, nanoseconds, length = struct.unpack_from("<3I", data, at)
        frame, end = at + 16, at + 16 + length
        is_v6 = data[frame + 12] == 0x86
        source, size, cut = (frame + 22, 16, 6) if is_v6 else (frame + 26, 4, 1)
        cut += source if data.startswith(SERVER_PREFIXES[is_v6], source) else source + size
        flow = zlib.crc32(data[source : source + 2 * size + 4])
        yield Frame(seconds * 10**9 + nanoseconds, data[at + 8 : cut], data[cut + 2 : end], flow)
        at = end


def read_scenario(folder: Path) -> Scenario:
    taps = [list(read_frames(path)) for path in sorted(folder.glob("tap-*"))]
    return Scenario(taps, len((folder / "truth.csv").read_text().splitlines()) - 1)


def make(scenarios: list[Scenario], shape: Shape, random: Random, folder: Path) -> str:
    """Writes the files. Returns how many connections and packets they hold."""
    files: list[list[bytes]] = [[] for _ in range(TAPS)]
    connections = 0
    for copy in range(shape.copies):
        scenario = random.choice(scenarios)
        connections += scenario.connections
        shift_ns = START_NS + random.randrange(shape.spread_s * 10**9 + 10**8) - scenario.taps[0][0].time_ns
        routes = [random.randrange(TAPS) for _ in range(1009)]
        for tap, frames in enumerate(scenario.taps):
            for frame in frames:
                # Big-endian for now, so that the records sort by time.
                stamp = struct.pack(">2I", *divmod(frame.time_ns + shift_ns, 10**9))
                file = routes[frame.flow % len(routes)] if shape.by_flow else 2 * copy + tap
                files[file].append(b"".join((stamp, frame.before, copy.to_bytes(2), frame.after)))
    folder.mkdir(parents=True)
    for tap, records in enumerate(files):
        records.sort(key=lambda record: record[:8])
        data = FILE_HEADER + b"".join(record[3::-1] + record[7:3:-1] + record[8:] for record in records)
        name = f"tap{tap:03}.pcap" + ".gz" * shape.gzip
        (folder / name).write_bytes(gzip.compress(data, 6) if shape.gzip else data)
    return f"{connections} {sum(map(len, files))}"


def seconds(crosstap: str, command: str, files: list[Path], out: Path, expected: str) -> dict[str, float]:
    arguments = [crosstap, command, *files, "--out" if command == "analyze" else "--dir", out]
    before, began = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    run = subprocess.run(
        list(map(str, arguments)), check=False, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    after, ended = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    connections, packets = expected.split()
    counts = rf"counted {packets}\n{connections} records|{connections} connections from {packets} packets"
    if run.returncode != 0 or not re.search(counts, run.stdout):
        sys.exit(f"{run.stdout}\n{crosstap} {command} should count {connections} connections and {packets} packets")
    shutil.rmtree(out)
    return {"CPU": after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, "wall": ended - began}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("lab", type=Path)
    parser.add_argument("builds", nargs="+")
    parser.add_argument("--sets", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--commands", nargs="*", choices=["analyze", "demo"], default=["analyze", "demo"])
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="keep the files here, and use those that are there")
    args = parser.parse_args()
    scenarios = [read_scenario(args.lab / name) for name in SCENARIOS]
    with tempfile.TemporaryDirectory() as scratch:
        for name in args.sets:
            folder = (args.keep or Path(scratch)) / f"{name}-{args.seed}"
            if not folder.exists():
                (folder / ".counts").write_text(make(scenarios, SHAPES[name], Random(args.seed), folder))
                os.sync()
            files, expected = sorted(folder.glob("tap*")), (folder / ".counts").read_text()
            print("{}: {} connections, {} packets".format(name, *expected.split()))
            for command in args.commands:
                out = Path(scratch) / "out"
                runs = [[seconds(b, command, files, out, expected) for b in args.builds] for _ in range(args.runs)]
                for kind in ("CPU", "wall"):
                    medians = [statistics.median(run[kind] for run in of_build) for of_build in zip(*runs)]
                    cells = (f"{s:7.2f} s {medians[0] / s:5.2f}x" for s in medians)
                    print(f"  {command:8} {kind:4}", *cells, flush=True)
            if not args.keep:
                shutil.rmtree(folder)


if __name__ == "__main__":
    main()
