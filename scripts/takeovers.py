#!/usr/bin/env python3
"""Restarts or upgrades a cluster under real TCP, and holds its records against the kernel's count of segments.

    scripts/takeovers.py CROSSTAP NEW-DIR [--kill-node] [--upgrade-from OLD-CROSSTAP]

Without --upgrade-from, every agent is replaced in turn, and then every certificate is rotated.

It needs root, `ip`, `unshare`, `nsenter` and `duckdb`, and runs in network namespaces of its own. Two clients and two
servers hang on a router, which has a tap on each of the four links. A run takes about eight minutes, since records are
partial for the first five after any tap's start.
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

HOSTS = ["client1", "client2", "server1", "server2"]
NODES = ["n1", "n2", "n3"]
PORT = 5000
LEAD_IN_S = 305
CONNECTIONS_AT_ONCE = 16
Process = subprocess.Popen[bytes]


def run(*command: str | Path) -> str:
    return subprocess.check_output(command, text=True, stdin=subprocess.DEVNULL)


def wait_until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not holds():
        if time.monotonic() > deadline:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.1)


def address(host: str, end: int = 2) -> str:
    return f"10.9.{HOSTS.index(host)}.{end}"


def play_host(host: str) -> None:
    """Serves, or calls servers from the first line on standard input to the second. It ends with that input."""

    def send_control_frames() -> None:
        """They keep the end of the traffic from passing for a dark mirror."""
        with socket.socket(type=socket.SOCK_DGRAM) as control:
            while True:
                control.sendto(b"alive", (address(host, 1), PORT))
                time.sleep(0.1)

    def echo(peer: socket.socket) -> None:
        with peer:
            while data := peer.recv(4096):
                peer.sendall(data)

    def serve() -> None:
        with socket.create_server((address(host), PORT)) as listener:
            while True:
                threading.Thread(target=echo, args=[listener.accept()[0]], daemon=True).start()

    def call(number: int) -> None:
        while not is_done.is_set():
            with socket.create_connection((address(HOSTS[2 + number % 2]), PORT)) as server:
                for _ in range(2**number):
                    server.sendall(bytes(1000))
                    server.recv(1000, socket.MSG_WAITALL)
                    if is_done.wait(0.005):
                        break

    is_done = threading.Event()
    for work in send_control_frames, serve:
        threading.Thread(target=work, daemon=True).start()
    if sys.stdin.readline():
        for number in range(CONNECTIONS_AT_ONCE):
            threading.Thread(target=call, args=[number], daemon=True).start()
        sys.stdin.readline()
        is_done.set()
        sys.stdin.read()


class Lab:
    def __init__(self, folder: Path, crosstap: Path) -> None:
        self.folder = folder
        self.crosstap = crosstap
        self.config = f"--config={folder}/cluster"
        self.started: list[Process] = []
        self.hosts: dict[str, Process] = {}
        self.nodes: dict[str, Process] = {}
        self.agents: dict[str, Process] = {}

    def start(self, name: str, *command: str | Path) -> Process:
        with (self.folder / f"{len(self.started):02}-{name}.log").open("w") as log:
            self.started.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, bufsize=0))
        return self.started[-1]

    def add_host(self, host: str) -> None:
        """With one segment in each frame, the kernel counts what the taps see."""
        setup = f"""set -e
            ip link add eth gso_max_segs 1 type veth peer name {host} netns {os.getpid()}
            ip address add {address(host)}/24 dev eth; ip link set eth up; ip route add default via {address(host, 1)}
            exec "$@" """
        command = [sys.executable, __file__, "host", host]
        self.hosts[host] = self.start(host, "unshare", "--net", "sh", "-c", setup, "sh", *command)
        wait_until(f"{host} has a link", lambda: host in dict(socket.if_nameindex()).values())
        run("ip", "address", "add", f"{address(host, 1)}/24", "dev", host)
        run("ip", "link", "set", host, "up")

    def start_or_stop_traffic(self) -> None:
        for client in HOSTS[:2]:
            orders = self.hosts[client].stdin
            assert orders
            orders.write(b"\n")

    def received_segments(self) -> int:
        total = 0
        for host in self.hosts.values():
            lines = Path(f"/proc/{host.pid}/net/snmp").read_text().splitlines()
            names, values = (line.split() for line in lines if line.startswith("Tcp:"))
            total += int(values[names.index("InSegs")])
        return total

    def start_node(self, node: str) -> None:
        options = [f"--name={node}", f"--data={self.folder}/{node}", "--workers=1", "--memory=512MiB"]
        self.nodes[node] = self.start(node, self.crosstap, "node", self.config, *options)

    def start_agent(self, crosstap: Path, tap: str, *more: str) -> None:
        options = [f"--name={tap}", f"--interface={tap}", "--ring-size=64MiB", "--buffer=16MiB", *more]
        self.agents[tap] = self.start(f"tap-{tap}", crosstap, "tap", self.config, *options)

    def status(self) -> Any:
        result = subprocess.run([self.crosstap, "status", "--json", self.config], capture_output=True, check=False)
        return json.loads(result.stdout or "{}")

    def take_over_in_turn(self, kills_node: bool) -> None:
        """A leader is killed in each takeover: by turns while the successor holds, and as the old agent exits."""
        for turn, (tap, old) in enumerate(list(self.agents.items())):
            wait_until("a restart is safe", lambda: self.status().get("may_restart"))
            leader, began = self.status()["leader"], time.monotonic()
            self.start_agent(self.crosstap, tap, "--take-over")
            if kills_node:
                if turn % 2:
                    old.wait(60)
                else:
                    time.sleep(0.3)
                self.nodes[leader].kill()
                self.nodes[leader].wait()
            code = old.wait(60)
            print(f"{tap}: the old agent exited with {code} after {time.monotonic() - began:.1f} s")
            assert code == 0
            if kills_node:
                time.sleep(8)
                self.start_node(leader)

    def rotate_certificates(self) -> None:
        wait_until("all nodes are back", lambda: self.status().get("may_restart"))
        run(self.crosstap, "init", self.folder / "cluster", "--renew", "all")
        print(run(self.crosstap, "admin", "revoke", "all", self.config), end="")

    def is_safe(self, new: Path, step: str) -> bool:
        status = self.folder / "status.json"
        status.write_text(json.dumps(self.status()))
        notes = (self.folder / "cluster/spool").glob(".*.hold")
        with (self.folder / "checks.log").open("a") as log:
            return subprocess.call([new, "check-upgrade", step, status, *notes], stdout=log, stderr=log) == 0

    def upgrade(self, new: Path, hold_s: float, down_s: float) -> None:
        """Follows docs/changing.md."""
        old_agents = list(self.agents.values())
        for tap in HOSTS:
            self.start_agent(new, tap, "--take-over")
        time.sleep(hold_s)
        wait_until("the nodes may stop", lambda: self.is_safe(new, "stop-nodes"))
        began = time.monotonic()
        for process in self.nodes.values():
            process.terminate()
        for process in self.nodes.values():
            process.wait()
        time.sleep(down_s)
        self.crosstap = new
        for node in NODES:
            self.start_node(node)
        wait_until("the old agents may stop", lambda: self.is_safe(new, "stop-old-agents"))
        print(f"the new agents had their taps {time.monotonic() - began:.1f} s after the nodes were told to stop")
        for process in old_agents:
            process.kill()

    def judge(self) -> bool:
        """Every segment passes two taps."""
        query = f"""SELECT count(*) AS records, count(*) FILTER (partial) AS partial,
            sum(c2s_packets + s2c_packets)::BIGINT AS packets, sum(c2s_sightings + s2c_sightings)::BIGINT AS sightings
            FROM read_parquet('{str(self.folder).replace("'", "''")}/cluster/records/connections/**/*.parquet')"""
        found, totals = json.loads(run("duckdb", "-json", "-c", query))[0], self.status()["totals"]
        segments, spools = self.received_segments(), list((self.folder / "cluster/spool").glob("*.spool"))
        print(f"{found}; the kernel received {segments} segments; {len(spools)} spools")
        print(f"{totals['late_records']} records were late; the worst delay was {totals['worst_delay_us'] / 1e6:.1f} s")
        is_exact = [found["packets"], found["sightings"]] == [segments, 2 * segments]
        return is_exact and not (found["partial"] or totals["late_records"] or spools)


def play(lab: Lab, args: argparse.Namespace) -> bool:
    run("ip", "link", "set", "lo", "up")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for host in HOSTS:
        lab.add_host(host)
    nodes = ",".join(f"{node}=127.0.0.1:{port}" for port, node in enumerate(NODES, 7400))
    run(lab.crosstap, "init", lab.folder / "cluster", "--node", nodes, "--tap", ",".join(HOSTS))
    for node in NODES:
        lab.start_node(node)
    wait_until("the cluster is ready", lambda: lab.status().get("ready"))
    for tap in HOSTS:
        lab.start_agent(lab.crosstap, tap)
    time.sleep(LEAD_IN_S)
    lab.start_or_stop_traffic()
    time.sleep(25)
    if args.upgrade_from:
        lab.upgrade(args.crosstap, args.hold, args.down)
    else:
        lab.take_over_in_turn(args.kill_node)
        lab.rotate_certificates()
    time.sleep(25)
    lab.start_or_stop_traffic()
    time.sleep(35)
    return lab.judge()


def main() -> None:
    if sys.argv[1:2] == ["host"]:
        return play_host(sys.argv[2])
    if sys.argv[1:2] != ["router"]:
        os.execvp("unshare", ["unshare", "--net", sys.executable, __file__, "router", *sys.argv[1:]])
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("crosstap", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--kill-node", action="store_true")
    parser.add_argument("--upgrade-from", type=Path)
    parser.add_argument("--hold", type=float, default=0, help="seconds for which new agents hold before an upgrade")
    parser.add_argument("--down", type=float, default=0, help="seconds between the old nodes and the new")
    args = parser.parse_args(sys.argv[2:])
    args.folder.mkdir()
    lab = Lab(args.folder.absolute(), args.upgrade_from or args.crosstap)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        sys.exit(not play(lab, args))
    finally:
        for process in lab.started:
            process.kill()
            process.wait()


if __name__ == "__main__":
    main()
