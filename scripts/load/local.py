"""Runs the load test on one machine, with each site in a network namespace of its own, and judges it."""

from __future__ import annotations

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from dataclasses import asdict, replace
from pathlib import Path

import sites
from plan import PROFILE_SITES, Plan
from sites import Site
from watch import read_notes

HERE = Path(__file__).parent
WATCHER = "watcher"
MAX_LAG_S = 24
# The links' usual traffic is measured between these seconds, once the first records leave.
USUAL_FROM_S, USUAL_UNTIL_S = 25, 45
# The sink and the cluster have this long to start.
WARM_UP_S = 30


class Machine:
    """The hosts' programs. Each host is a process group, so that it can be ended whole."""

    def __init__(self, folder: Path, start: int, cores: dict[str, list[int]], homes: dict[str, str]) -> None:
        self.folder, self.start, self.cores, self.homes = folder, start, cores, homes
        self.groups: dict[str, subprocess.Popen[bytes]] = {}

    def spawn(self, name: str, cores: list[int], *command: object) -> subprocess.Popen[bytes]:
        words = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
        self.groups[name] = subprocess.Popen(words, start_new_session=True)
        return self.groups[name]

    def step(self, step: str, host: str) -> subprocess.Popen[bytes]:
        command = [sys.executable, HERE / "host.py", self.folder, step, f"--host={host}", f"--start={self.start}"]
        folders = [f"--data={self.folder}/data/{host}", f"--out={self.folder}/notes/{host}"]
        home = ["ip", "netns", "exec", self.homes[host]] if host in self.homes else []
        return self.spawn(f"{step} {host}", self.cores[host], *home, *command, *folders)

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


def make_plan(args: argparse.Namespace) -> tuple[Plan, dict[str, str]]:
    """Also gives the site of each host but the watcher."""
    nodes = [(f"n{number + 1}", f"dc{number % PROFILE_SITES + 1}") for number in range(args.nodes)]
    taps = {f"taps{number + 1}": f"dc{number + 1}" for number in range(min(PROFILE_SITES, args.taps))}
    homes = dict(nodes) | taps
    addresses = {host: sites.address(int(site[2:]), number) for number, (host, site) in enumerate(homes.items(), 1)}
    plan = Plan(
        profile=args.profile,
        taps=args.taps,
        seconds=args.seconds,
        nodes=nodes,
        tap_hosts=list(taps),
        watcher=WATCHER,
        sink_hosts=[WATCHER],
        node_options=[f"--memory={args.memory}", *([f"--workers={args.workers}"] if args.workers else [])],
        sample=args.sample,
        cuts_taps=args.cut_site_at is not None,
        cut_ends_at=None if args.cut_site_at is None else args.cut_site_at + args.back_after,
        strict_clock=True,
        addresses=addresses | {WATCHER: sites.HUB_ADDRESS},
    )
    return plan, homes


def make_sites(plan: Plan, homes: dict[str, str]) -> dict[str, Site]:
    sites.make_hub()
    return {
        site: Site(site, int(site[2:]), [plan.address(host) for host, home in homes.items() if home == site])
        for site in set(homes.values())
    }


def share_cores(plan: Plan, each: int) -> dict[str, list[int]]:
    cores = sorted(os.sched_getaffinity(0))
    rest = cores[each * len(plan.nodes) :]
    if not rest:
        sys.exit(f"{len(cores)} cores leave none for the taps")
    own = {host: cores[number * each :][:each] for number, host in enumerate(plan.node_hosts())}
    return {host: own.get(host) or rest for host in plan.addresses}


def inject_faults(machine: Machine, plan: Plan, links: dict[str, Site], args: argparse.Namespace) -> list[str]:
    """Returns the hosts that were killed or cut off."""
    faults = [] if args.slow_from is None else [(args.slow_from, "slow")]
    if args.kill_leader_at is not None:
        faults += [(args.kill_leader_at, "kill"), (args.kill_leader_at + args.back_after, "restart")]
    if args.link_room is not None:
        faults += [(USUAL_FROM_S, "measure"), (USUAL_UNTIL_S, "narrow")]
    if args.cut_site_at is not None:
        faults += [(args.cut_site_at, "cut"), (args.cut_site_at + args.back_after, "mend")]
    killed: list[str] = []
    cut_site, sent = "", {}
    for second, fault in sorted(faults):
        time.sleep(max(machine.start + second - time.time(), 0))
        if fault == "kill":
            killed.append(host := machine.leader())
            machine.end(f"run {host}")
        elif fault == "restart":
            machine.step("run", host := killed[0])
        elif fault == "measure":
            host, sent = "all links", {site: site.sent_bytes() for site in links.values()}
        elif fault == "narrow":
            host, factor = "all links to MB/s in/out of", args.link_room / (USUAL_UNTIL_S - USUAL_FROM_S)
            for site, before in sent.items():
                site.narrow(rates := [(now - then) * factor for then, now in zip(before, site.sent_bytes())])
                host += f" {rates[0] / 1e6:.1f}/{rates[1] / 1e6:.1f}"
        elif fault == "cut":
            host = cut_site = machine.homes[machine.leader()]
            links[cut_site].cut()
        elif fault == "mend":
            links[host := cut_site].mend()
        else:
            spared = [machine.leader(), *killed]
            machine.slow_down(host := next(host for host in reversed(plan.node_hosts()) if host not in spared))
        print(f"{second} s: {fault} {host}", flush=True)
    return killed + [host for host, site in machine.homes.items() if site == cut_site]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder for the cluster, its sink and the notes")
    parser.add_argument("--profile", default="syn-burst,packets=288,scale=0.01")
    parser.add_argument("--seconds", type=int, default=100)
    parser.add_argument("--taps", type=int, default=14)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--memory", default="2GiB", help="each node's")
    parser.add_argument("--workers", type=int, help="each node's; by default as many as it has cores")
    parser.add_argument("--cores", type=int, default=0, help="for each node; by default all share all")
    parser.add_argument("--sample", type=int, default=100, help="one key in this many is checked")
    parser.add_argument("--kill-leader-at", type=int, metavar="SECOND")
    parser.add_argument("--cut-site-at", type=int, metavar="SECOND", help="cut the leader's site off")
    parser.add_argument("--link-room", type=float, metavar="FACTOR", help="hold links to this times their usual rate")
    parser.add_argument("--back-after", type=int, default=30, metavar="SECONDS")
    parser.add_argument("--slow-from", type=int, metavar="SECOND", help="hold one node to half its cores")
    parser.add_argument("--excuse", action="append", default=[], help="a partial reason that the run is meant to cause")
    parser.add_argument("--is-apart", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.slow_from is not None and args.cores < 2:
        parser.error("--slow-from needs --cores 2 or more")
    if not args.is_apart:
        apart = ["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp(apart[0], [*apart, sys.executable, *sys.argv, "--is-apart"])
    (plan, homes), folder = make_plan(args), args.folder.absolute()
    links = make_sites(plan, homes)
    folder.mkdir(parents=True)
    (folder / "plan.json").write_text(json.dumps(asdict(plan)))
    subprocess.run([sys.executable, HERE / "host.py", folder, "init"], check=True)
    machine = Machine(folder, int(time.time()) + WARM_UP_S, share_cores(plan, args.cores), homes)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        for host in plan.addresses:
            machine.step("run", host)
        hit = inject_faults(machine, plan, links, args)
        for finishing in [machine.step("finish", host) for host in (WATCHER, *plan.tap_hosts)]:
            finishing.wait()
    finally:
        for name in list(machine.groups):
            machine.end(name)
    options = [*(f"--hit={host}" for host in hit), *(f"--excuse={reason}" for reason in args.excuse)]
    if args.back_after > MAX_LAG_S:
        plan = replace(plan, lost_tap_hosts=[host for host in plan.tap_hosts if host in hit])
        (folder / "plan.json").write_text(json.dumps(asdict(plan)))
    judge: list[str | Path] = [sys.executable, HERE / "judge.py", folder / "plan.json", folder / "notes"]
    return subprocess.run([*judge, *options], check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
