#!/usr/bin/env python3
"""Times `crosstap records` beside DuckDB on one sink: compare.py CROSSTAP SINK RUNS FORMAT [CASE...]

Prints the median and worst CPU-seconds of alternating runs, and the share of the record files' bytes that crosstap read.
DuckDB has one thread. In place of a table it writes the table's columns as CSV.
"""

import os
import statistics
import subprocess
import sys
from pathlib import Path

TABLE = (
    "client_ip, client_port, server_ip, server_port, first_seen, handshake, ending, path, partial, partial_reasons,"
    "rtt_min_us, c2s_bytes, c2s_taps, c2s_retransmissions, s2c_bytes, s2c_taps, s2c_retransmissions, resumed_from"
)
START, END = "2026-01-01T00:01:10Z", "2026-01-01T00:01:12Z"
CASES = [
    ("--address 10.33.7.9", "client_ip = '10.33.7.9' OR server_ip = '10.33.7.9'"),
    (
        "--address 198.18.158.55",
        "client_ip = '198.18.158.55' OR server_ip = '198.18.158.55'",
    ),
    (
        "--address 10.33.7.0/24",
        "client_ip LIKE '10.33.7.%' OR server_ip LIKE '10.33.7.%'",
    ),
    ("--address 10.33.0.0/16", "client_ip LIKE '10.33.%' OR server_ip LIKE '10.33.%'"),
    (
        "--address 192.0.2.0/24",
        "client_ip LIKE '192.0.2.%' OR server_ip LIKE '192.0.2.%'",
    ),
    (
        "--endpoint 100.64.0.17:40000",
        "client_ip = '100.64.0.17' AND client_port = 40000 OR server_ip = '100.64.0.17' AND server_port = 40000",
    ),
    ("--port 40000", "client_port = 40000 OR server_port = 40000"),
    ("--port 22", "client_port = 22 OR server_port = 22"),
    (
        "--tap tap17",
        "list_contains(c2s_taps, 'tap17') OR list_contains(s2c_taps, 'tap17')",
    ),
    ("--c2s-tap tap17", "list_contains(c2s_taps, 'tap17')"),
    ("--s2c-tap tap17", "list_contains(s2c_taps, 'tap17')"),
    (f"--from {START} --to {END}", f"last_seen >= '{START}' AND last_seen < '{END}'"),
    (
        f"--from {START} --to {END} --active",
        f"last_seen >= '{START}' AND first_seen < '{END}'",
    ),
    ("--handshake refused", "handshake = 'refused'"),
    ("--handshake inferred", "handshake = 'inferred'"),
    ("--established", "handshake NOT IN ('unanswered', 'half_open', 'refused')"),
    ("--path asymmetric", "path = 'asymmetric'"),
    (
        "--link tap0>tap1",
        "c2s_lost_between = ['tap0', 'tap1'] OR s2c_lost_between = ['tap0', 'tap1']",
    ),
    ("--retransmitted", "c2s_retransmissions > 0 OR s2c_retransmissions > 0"),
    ("--partial", "partial"),
    ("--partial-scope own_taps", "partial_scope = 'own_taps'"),
    ("", "true"),
]


def measure(command: list[str]) -> tuple[float, int]:
    """Its CPU-seconds, and the bytes that it read."""
    child = subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
    read = int(Path(f"/proc/{child.pid}/io").read_text().split()[1])
    _, status, usage = os.wait4(child.pid, 0)
    assert status == 0, command
    return usage.ru_utime + usage.ru_stime, read


def main(crosstap: str, sink: str, runs: str, form: str, *only: str) -> None:
    size = sum(path.stat().st_size for path in Path(sink).rglob("*.parquet"))
    for options, condition in CASES:
        if only and options not in only:
            continue
        ours = [crosstap, "records", sink, "--format", form, *options.split()]
        query = f"SELECT {TABLE if form == 'table' else '*'} FROM '{sink}/**/*.parquet' WHERE {condition}"
        copy = f"COPY ({query}) TO '/dev/stdout' (FORMAT {'json' if form == 'jsonl' else 'csv'})"
        pairs = [
            (measure(ours), measure(["duckdb", "-c", f"SET threads = 1; {copy}"]))
            for _ in range(int(runs))
        ]
        sides = [[pair[side][0] for pair in pairs] for side in (0, 1)]
        times = " | ".join(
            f"{statistics.median(side):.2f} ({max(side):.2f})" for side in sides
        )
        print(
            f"| `{options or 'none'}` | {times} | {100 * pairs[0][0][1] / size:.1f}% |",
            flush=True,
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
