#!/usr/bin/env python3
"""Measures what shipping a sink costs, or how fast ClickHouse finds one customer.

    measure-shipping.py cost BINARY SINK
    measure-shipping.py search BINARY SINK [--rows 300000000]

The targets are those of the tests, so Python needs chdb and confluent-kafka. The IPFIX collectors discard what they get.
Tables go in TMPDIR. The sink gets cursors, which are removed again.
"""

import argparse
import os
import re
import secrets
import shutil
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.client import HTTPConnection
from pathlib import Path

SERVERS = Path(__file__).parents[1] / "crates/cli/tests/cluster/shipping"
FULL_LOAD = 3_000_000
CUSTOMERS = 10_000_000
CURSOR = "measure-shipping"
# The square makes the first customer 6,000 times as busy as the last.
RANDOM_CUSTOMER = f"toUInt32({CUSTOMERS} * pow(randCanonical(), 2))"
# An odd factor scatters the customers over 24 bits.
SCATTERED = "toUInt32(customer * 2654435761 % 0x1000000)"
IPV4 = f"toString(toIPv4(toUInt32(0x0a000000 + {SCATTERED})))"
IPV6_PREFIX = f"unhex('20010db8') || substring(reverse(reinterpretAsFixedString({SCATTERED})), 2)"


@contextmanager
def server(script: str, *arguments: str) -> Iterator[tuple[str, int]]:
    """Yields where it listens, and its process id."""
    command = [sys.executable, str(SERVERS / script), *arguments]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as process:
        assert process.stdout
        try:
            yield process.stdout.readline().strip(), process.pid
        finally:
            process.kill()


@contextmanager
def clickhouse() -> Iterator[tuple[str, int]]:
    with (
        tempfile.TemporaryDirectory() as folder,
        server("clickhouse_front.py", folder, "0") as (port, pid),
    ):
        yield f"127.0.0.1:{port}", pid


class Discarding(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        while self.request.recv(1 << 20):
            pass


@contextmanager
def collectors() -> Iterator[tuple[int, int]]:
    """Yields a UDP port and a TCP port."""
    with (
        socket.socket(type=socket.SOCK_DGRAM) as udp,
        socketserver.ThreadingTCPServer(("127.0.0.1", 0), Discarding) as tcp,
    ):
        udp.bind(("127.0.0.1", 0))
        threading.Thread(target=tcp.serve_forever, daemon=True).start()
        yield udp.getsockname()[1], tcp.socket.getsockname()[1]
        tcp.shutdown()


def sql(address: str, query: str) -> str:
    connection = HTTPConnection(address)
    connection.request("POST", "/", query.encode())
    answer = connection.getresponse()
    text = answer.read().decode().strip()
    assert answer.status == 200, text
    return text


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def ship(binary: str, sink: Path, title: str, *options: str) -> int:
    """Ships the whole sink, prints the cost, and returns the number of records."""
    command = [binary, "ship", str(sink), "--once", "--name", CURSOR, *options]
    start = time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    assert process.stderr
    log = process.stderr.read()
    _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start
    assert status == 0, log
    for cursor in list(sink.glob(f"shippers/{CURSOR}*")):
        shutil.rmtree(cursor)
    records = sum(map(int, re.findall(r"delivered (\d+) records", log)))
    per_cpu_second = records / (usage.ru_utime + usage.ru_stime)
    print(
        f"{title:24} {FULL_LOAD / per_cpu_second:5.1f} cores at full load, {usage.ru_maxrss >> 10} MiB, "
        f"{records / seconds:,.0f} records/s, {per_cpu_second:,.0f} a CPU-second"
    )
    return records


def measure_cost(binary: str, sink: Path) -> None:
    ship(binary, sink, "standard output", "--to", "-")
    with tempfile.NamedTemporaryFile("w") as key:
        print(secrets.token_hex(32), file=key, flush=True)
        ship(binary, sink, "  with pseudonyms", "--to", "-", "--pseudonym-key", key.name)
    with collectors() as (udp, tcp):
        ship(binary, sink, "IPFIX over TCP", "--to", f"ipfix+tcp://127.0.0.1:{tcp}")
        ship(binary, sink, "IPFIX over UDP", "--to", f"ipfix://127.0.0.1:{udp}")
        ship(binary, sink, "  with no limit", "--to", f"ipfix://127.0.0.1:{udp}", "--rate", "1000000000")
    with server("kafka_mock.py") as (brokers, _):
        ship(binary, sink, "Kafka", "--to", f"kafka://{brokers}/records")
    with clickhouse() as (address, pid):
        before = cpu_seconds(pid)
        records = ship(binary, sink, "ClickHouse", "--to", f"clickhouse://{address}")
        cores = (cpu_seconds(pid) - before) / records * FULL_LOAD
        print(f"{'  its engine meanwhile':24} {cores:5.1f} cores at full load")
        assert sql(address, "SELECT count() FROM records") == str(records)
    with clickhouse() as (first, _), clickhouse() as (second, _), clickhouse() as (third, _):
        ship(binary, sink, "three ClickHouse servers", "--to", f"clickhouse://{first},{second},{third}")
        rows = [int(sql(address, "SELECT count() FROM records")) for address in (first, second, third)]
        print(f"{'  their rows':24} {rows}")
        assert sum(rows) == records


def multiply(address: str, table: str, rows: int) -> None:
    """Fills the table with copies of `seed`, 20 minutes apart, in which each row has a random customer.

    A customer has an IPv4 address, and four addresses in an IPv6 /56. In a tenth of the rows it is the server.
    """
    copies = -(-rows // int(sql(address, "SELECT count() FROM seed")))
    device = "unhex('01') || reinterpretAsFixedString(sipHash64(customer, rand(1) % 4))"
    ipv6 = f"IPv6NumToString(toFixedString({IPV6_PREFIX} || {device}, 16))"

    def insert(copy: int) -> None:
        sql(
            address,
            f"""INSERT INTO {table}
            WITH {RANDOM_CUSTOMER} AS customer, rand(2) % 10 = 0 AS is_server, toIntervalMinute({20 * copy}) AS later,
                toIPv6(if(ip_version = 4, {IPV4}, {ipv6})) AS own
            SELECT * REPLACE (
                if(is_server, seed.server_ip, own) AS client_ip, if(is_server, own, seed.server_ip) AS server_ip,
                first_seen + later AS first_seen, last_seen + later AS last_seen,
                resumed_from + later AS resumed_from, batch + {copy} AS batch)
            FROM seed SETTINGS min_insert_block_size_rows = 5000000, min_insert_block_size_bytes = 0,
                max_threads = 4, max_insert_threads = 1""",
        )

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(insert, range(copies)))


def look_up_customers(binary: str, address: str, pid: int, table: str) -> None:
    """Each customer is looked up once, so that no look-up gains from an earlier one."""
    for customer in [5_000_000, 5_000_001, 5_000_002, 10_000, 10_001, 10_002, 100, 101, 102, 0]:
        prefix = f"IPv6NumToString(toFixedString({IPV6_PREFIX}, 16)) || '/56'"
        for own in sql(address, f"WITH {customer} AS customer SELECT {IPV4}, {prefix}").split():
            command = [binary, "records", f"clickhouse://{address}/default/{table}"]
            start, before = time.monotonic(), cpu_seconds(pid)
            found = subprocess.check_output([*command, "--format=jsonl", "--address", own])
            seconds = time.monotonic() - start
            print(
                f"{own:28} {len(found.splitlines()):6} records in {seconds:.2f} s, {cpu_seconds(pid) - before:.2f} CPU-seconds in the engine"
            )


def measure_search(binary: str, sink: Path, rows: int) -> None:
    with clickhouse() as (address, pid):
        ship(binary, sink, "seed", "--to", f"clickhouse://{address}/default/seed")
        sql(address, "CREATE TABLE records AS seed")
        # Merging would take twice the time and room, and leave fewer parts to search.
        sql(address, "SYSTEM STOP MERGES")
        multiply(address, "records", rows)
        parts = "system.parts WHERE active AND table = 'records'"
        print("rows, parts, bytes:", sql(address, f"SELECT sum(rows), count(), sum(bytes_on_disk) FROM {parts}"))
        look_up_customers(binary, address, pid, "records")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("what", choices=["cost", "search"])
    parser.add_argument("binary")
    parser.add_argument("sink", type=Path)
    parser.add_argument("--rows", type=int, default=300_000_000)
    options = parser.parse_args()
    if options.what == "cost":
        measure_cost(options.binary, options.sink)
    else:
        measure_search(options.binary, options.sink, options.rows)


if __name__ == "__main__":
    main()
