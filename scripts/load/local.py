"""Runs the load test on one machine, with each host at a loopback address of its own, and judges it."""

from __future__ import annotations

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time
from dataclasses import asdict
from pathlib import Path

from plan import Plan
from watch import read_notes

HERE = Path(__file__).parent
WATCHER, TAP_HOST = "watcher", "taps"
# The sink and the cluster have this long to start.
WARM_UP_S = 30


class Machine:
    """The hosts' programs. Each host is a process group, so that it can be ended whole."""

    def __init__(self, folder: Path, start: int, cores: dict[str, list[int]]) -> None:
        self.folder, self.start, self.cores = folder, start, cores
        self.groups: dict[str, subprocess.Popen[bytes]] = {}

    def spawn(self, name: str, cores: list[int], *command: object) -> subprocess.Popen[bytes]:
        words = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
        self.groups[name] = subprocess.Popen(words, start_new_session=True)
        return self.groups[name]

    def step(self, step: str, host: str) -> subprocess.Popen[bytes]:
        command = [sys.executable, HERE / "host.py", self.folder, step, f"--host={host}", f"--start={self.start}"]
        folders = [f"--data={self.folder}/data/{host}", f"--out={self.folder}/notes/{host}"]
        return self.spawn(f"{step} {host}", self.cores[host], *command, *folders)

    def end(self, name: str) -> None:
        group = self.groups.pop(name)
        if group.returncode is None:
            os.killpg(group.pid, signal.SIGKILL)
            group.wait()

    def leader(self) -> str:
        notes = read_notes(self.folder / "notes" / WATCHER / "status.jsonl")
        return str(next(note["leader"] for note in reversed(notes) if note["leader"]))

    def slow_down(self, host: str) -> None:
        """Confines all of a host's threads to half of its cores."""
        cores, pid = self.cores[host], self.groups[f"run {host}"].pid
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            half = ",".join(map(str, cores[: len(cores) // 2]))
            subprocess.run(["taskset", "-apc", half, child], check=True, stdout=subprocess.DEVNULL)


def make_plan(args: argparse.Namespace) -> Plan:
    nodes = [(f"n{number + 1}", f"dc{number % 7 + 1}") for number in range(args.nodes)]
    hosts = [WATCHER, TAP_HOST, *(host for host, _ in nodes)]
    network = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
    return Plan(
        profile=args.profile,
        taps=args.taps,
        seconds=args.seconds,
        nodes=nodes,
        tap_hosts=[TAP_HOST],
        watcher=WATCHER,
        sink_hosts=[WATCHER],
        node_options=[f"--memory={args.memory}"],
        sample=args.sample,
        addresses={host: f"{network}.{number + 1}" for number, host in enumerate(hosts)},
    )


def share_cores(plan: Plan, each: int) -> dict[str, list[int]]:
    cores = sorted(os.sched_getaffinity(0))
    rest = cores[each * len(plan.nodes) :]
    if not rest:
        sys.exit(f"{len(cores)} cores leave none for the taps")
    own = {host: cores[number * each :][:each] for number, host in enumerate(plan.node_hosts())}
    return {host: own.get(host) or rest for host in plan.addresses}


def inject_faults(machine: Machine, plan: Plan, args: argparse.Namespace) -> list[str]:
    """Returns the nodes that were killed."""
    faults = [] if args.slow_from is None else [(args.slow_from, "slow")]
    if args.kill_leader_at is not None:
        faults += [(args.kill_leader_at, "kill"), (args.kill_leader_at + args.back_after, "restart")]
    killed: list[str] = []
    for second, fault in sorted(faults):
        time.sleep(max(machine.start + second - time.time(), 0))
        if fault == "kill":
            killed.append(host := machine.leader())
            machine.end(f"run {host}")
        elif fault == "restart":
            machine.step("run", host := killed[0])
        else:
            spared = [machine.leader(), *killed]
            machine.slow_down(host := next(host for host in reversed(plan.node_hosts()) if host not in spared))
        print(f"{second} s: {fault} {host}", flush=True)
    return killed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder for the cluster, its sink and the notes")
    parser.add_argument("--profile", default="syn-burst,packets=288,scale=0.01")
    parser.add_argument("--seconds", type=int, default=100)
    parser.add_argument("--taps", type=int, default=14)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--memory", default="2GiB", help="each node's")
    parser.add_argument("--cores", type=int, default=0, help="for each node; by default all share all")
    parser.add_argument("--sample", type=int, default=100, help="one key in this many is checked")
    parser.add_argument("--kill-leader-at", type=int, metavar="SECOND")
    parser.add_argument("--back-after", type=int, default=30, metavar="SECONDS")
    parser.add_argument("--slow-from", type=int, metavar="SECOND", help="hold one node to half its cores")
    args = parser.parse_args()
    if args.slow_from is not None and args.cores < 2:
        parser.error("--slow-from needs --cores 2 or more")
    plan, folder = make_plan(args), args.folder.absolute()
    folder.mkdir(parents=True)
    (folder / "plan.json").write_text(json.dumps(asdict(plan)))
    subprocess.run([sys.executable, HERE / "host.py", folder, "init"], check=True)
    machine = Machine(folder, int(time.time()) + WARM_UP_S, share_cores(plan, args.cores))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        for host in plan.addresses:
            machine.step("run", host)
        killed = inject_faults(machine, plan, args)
        for finishing in [machine.step("finish", host) for host in (WATCHER, TAP_HOST)]:
            finishing.wait()
    finally:
        for name in list(machine.groups):
            machine.end(name)
    judge: list[str | Path] = [sys.executable, HERE / "judge.py", folder / "plan.json", folder / "notes"]
    return subprocess.run([*judge, *(f"--hit={host}" for host in killed)], check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
