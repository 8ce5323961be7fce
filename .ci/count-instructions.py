"""Counts the instructions that a tap and a worker run for each packet of a replay, and fails if they have grown.

Unlike times, the counts repeat within a thousandth. Valgrind hides AVX-512, so they are those of the AVX2 code.
A change that is worth its cost raises the figure here, and says so in its commit.
It also counts them for the costliest connections that the example `strangers` has found.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

EXPECTED = {"tap": 464, "worker": 709}
TOLERANCE = 1.03
REPLAY = "load full,scale=0.0002,taps=14,duration=30s --shards 2 --step 2s --warm-up 0s --threads 1 --export"
STRANGERS = [0, 9, 24, 64, 68, 346]
MOST_FOR_A_STRANGER = 60_000


def build(example: str) -> str:
    command = f"cargo build --quiet --locked --release -p crosstap-conntrack --example {example} --message-format json"
    messages = map(json.loads, subprocess.check_output(command.split()).splitlines())
    return next(str(own["executable"]) for own in messages if own.get("executable"))


def find_number(pattern: str, text: str) -> int:
    found = re.search(pattern, text, re.MULTILINE)
    assert found, f"no `{pattern}` in:\n{text[:1000]}"
    return int(found[1])


def count(program: str) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as folder:
        valgrind = ["valgrind", "--quiet", "--tool=callgrind", "--separate-threads=yes"]
        valgrind += ["--toggle-collect=*::run_tap", "--toggle-collect=*Node*::step"]
        valgrind += [f"--callgrind-out-file={folder}/thread"]
        output = subprocess.check_output(
            [*valgrind, program, *REPLAY.split()], text=True
        )
        packets = find_number(r"^(\d+) packets", output)
        threads = {"tap": "thread-02", "worker": "thread-01"}
        return {
            part: find_number(r"^totals: (\d+)", Path(folder, name).read_text())
            / packets
            for part, name in threads.items()
        }


def count_stranger(program: str, seed: int) -> float:
    with tempfile.TemporaryDirectory() as folder:
        valgrind = ["valgrind", "--quiet", "--tool=callgrind"]
        valgrind += ["--toggle-collect=strangers::analyse"]
        valgrind += [f"--callgrind-out-file={folder}/all"]
        output = subprocess.check_output([*valgrind, program, str(seed)], text=True)
        total = find_number(r"^totals: (\d+)", Path(folder, "all").read_text())
        return total / find_number(r"(\d+) packets in all", output)


def main() -> None:
    counts = count(sys.argv[1] if len(sys.argv) > 1 else build("tracker"))
    for part, counted in counts.items():
        print(f"{part}: {counted:.1f} instructions a packet, for {EXPECTED[part]}")
    # A count far below means that a function has lost its name, or that the figure is due to be lowered.
    if any(not 0.85 < counts[part] / EXPECTED[part] < TOLERANCE for part in counts):
        sys.exit(f"that is not what {Path(__file__).name} expects")
    program = build("strangers")
    for seed in STRANGERS:
        counted = count_stranger(program, seed)
        print(f"stranger {seed}: {counted:.0f} instructions a packet")
        if not 100 < counted < MOST_FOR_A_STRANGER:
            sys.exit(f"no connection may take over {MOST_FOR_A_STRANGER}")


if __name__ == "__main__":
    main()
