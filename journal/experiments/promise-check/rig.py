"""A cluster of real processes behind a router, which leaves evidence in the form that `crosstap-faults check` reads."""

import json
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import IO, Any

Process = subprocess.Popen[bytes]
Status = dict[str, Any]
NODE_FAULTS = ["kill", "restart", "pause", "cut", "one-way cut", "old disk", "empty disk"]
TAP_SITES = 7
NODE_SITES = 3


def shell(line: str) -> None:
    subprocess.run(line, shell=True, check=True)


def now_us() -> int:
    return time.time_ns() // 1000


class Rig:
    """Needs fresh namespaces for the network, mounts and process ids. Nothing that it starts outlives those."""

    def __init__(self, programs: Path, folder: Path, seed: int) -> None:
        self.programs, self.folder, self.seed = programs, folder, seed
        self.config, self.sink = folder / "cluster", folder / "sink"
        self.random = random.Random(seed)
        self.hosts: list[str] = []
        self.sites: dict[str, str] = {}
        self.taps: list[str] = []
        self.nodes: dict[str, Process] = {}
        self.agents: dict[str, Process] = {}
        self.agent_options: dict[str, Sequence[str]] = {}
        self.threads: list[threading.Thread] = []
        self.start_s = self.end_s = 0
        self.profile = ""
        for name in ["histories", "logs", "shipped"]:
            (folder / name).mkdir(parents=True)
        shell("mount -t tmpfs run /run && ip link set lo up && echo 1 > /proc/sys/net/ipv4/ip_forward")
        shell("nft add table ip rig && nft add chain ip rig cuts '{ type filter hook forward priority 0; }'")

    def append(self, name: str, line: str) -> None:
        with (self.folder / name).open("a") as file:
            file.write(line + "\n")

    def note(self, note: str, **fields: object) -> None:
        self.append("notes.jsonl", json.dumps({"note": note} | fields))

    def fault(self, what: str, is_timed: bool = False) -> int:
        self.note("fault", what=what, wall_us=now_us(), failover=is_timed)
        return now_us()

    def count(self, what: str) -> None:
        self.append("events", what)

    def require(self, holds: object, problem: str) -> None:
        if not holds:
            self.append("problems", f"at {time.time() - self.start_s:.1f} s: {problem}")

    def host(self, name: str) -> str:
        """Returns the address of a host, which it makes if need be."""
        if name not in self.hosts:
            self.hosts.append(name)
            net = f"10.0.{len(self.hosts)}"
            shell(
                f"ip netns add {name} && ip link add name to-{name} up type veth peer name wire netns {name} && "
                f"ip address add {net}.1/24 dev to-{name} && ip -n {name} address add {net}.2/24 dev wire && "
                f"ip -n {name} link set wire up && ip -n {name} link set lo up && "
                f"ip -n {name} route add default via {net}.1 congctl cubic"
            )
        return f"10.0.{self.hosts.index(name) + 1}.2"

    def drop(self, sources: Iterable[str], targets: Iterable[str], condition: str = "") -> None:
        ends = [",".join(f"to-{host}" for host in hosts) for hosts in (sources, targets)]
        shell(f"nft 'add rule ip rig cuts iifname {{ {ends[0]} }} oifname {{ {ends[1]} }} {condition} drop'")

    def cut(self, hosts: list[str], is_one_way: bool = False) -> None:
        ways = [(hosts, [host for host in self.hosts if host not in hosts])]
        ways.append((ways[0][1], hosts))
        for sources, targets in self.random.sample(ways, 1 if is_one_way else 2):
            self.drop(sources, targets)

    def heal(self) -> None:
        shell("nft flush chain ip rig cuts")

    def spawn(self, log: str, *words: object, host: str = "", stdout: IO[bytes] | int | None = None) -> Process:
        inside = ["nsenter", f"--net=/run/netns/{host}"] if host else []
        command = [*inside, str(self.programs / "crosstap"), *map(str, words)]
        with (self.folder / f"logs/{log}.log").open("ab") as file:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=stdout or file, stderr=file)

    def call(self, *words: object) -> subprocess.CompletedProcess[str]:
        command = [str(self.programs / "crosstap"), *map(str, words)]
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)

    def status(self) -> Status:
        found: Status = json.loads(self.call("status", "--json", "--config", self.config).stdout or "{}")
        return found

    def wait(self, what: str, holds: Callable[[Status], object], seconds: float = 90) -> Status:
        deadline = time.time() + seconds
        while "nodes" not in (status := self.status()) or not holds(status):
            if time.time() > deadline:
                raise TimeoutError(f"the cluster did not {what}: {status.get('restart_obstacle')}")
            time.sleep(0.3)
        return status

    def settle(self) -> Status:
        """Waits until `status` allows the next fault."""
        time.sleep(0.7)
        return self.wait("recover", lambda s: s["may_restart"] and s["ready"] and all(n["up"] for n in s["nodes"]))

    def declare(self, nodes: int = 5, taps: int = 14, options: Sequence[str] = ()) -> None:
        self.sites = {f"n{at + 1}": f"dc{at % NODE_SITES + 1}" for at in range(nodes)}
        self.taps = [f"dc{at * min(TAP_SITES, taps) // taps + 1}-tap{at + 1:0{len(str(taps))}}" for at in range(taps)]
        addresses = ",".join(f"{node}={self.host(node)}:7400@{site}" for node, site in self.sites.items())
        names = ",".join(f"{tap}@{self.tap_host(tap)}" for tap in self.taps)
        words = ["--node", addresses, "--tap", names, "--sink", self.sink, "--shards=96", *options]
        self.call("init", self.config, *words).check_returncode()

    def tap_host(self, tap: str) -> str:
        site = tap.split("-")[0]
        self.host(site)
        return site

    def data(self, node: str) -> Path:
        return self.config / "data" / node

    def start(self, *nodes: str) -> None:
        for node in nodes:
            words = ["--name", node, "--config", self.config, "--memory=1GiB", "--workers=2"]
            self.nodes[node] = self.spawn(node, "node", *words, host=node)

    def kill(self, *nodes: str) -> None:
        for node in nodes:
            self.require(self.nodes[node].poll() is None, f"{node} exited with {self.nodes[node].returncode}")
            self.nodes[node].kill()
        for node in nodes:
            self.nodes[node].wait()

    def begin(self, traffic: str, seconds: int, options: dict[int, Sequence[str]] | None = None) -> None:
        """Starts the nodes that do not run, the watcher, and the taps, some with `options` of their own."""
        self.start(*(node for node in self.sites if node not in self.nodes))
        self.settle()
        self.start_s = int(time.time()) + 5
        self.end_s = self.start_s + seconds
        self.profile = f"carrier,seed={self.seed},taps={len(self.taps)},{traffic}"
        self.profile += f",duration={seconds}s,start={self.start_s}"
        self.note("traffic", version=1, profile=self.profile)
        watch = [str(self.programs / "crosstap-faults"), "watch", str(self.folder), f"--until={self.end_s + 60}"]
        with (self.folder / "logs/watcher.log").open("ab") as log:
            self.watcher = subprocess.Popen(watch, stdout=log, stderr=log)
        for at, tap in enumerate(self.taps):
            self.agent_options[tap] = (options or {}).get(at, ())
            self.start_agent(tap)
        self.repeat(self.sample_memory, 10)

    def start_agent(self, tap: str, *options: str) -> None:
        history = self.folder / f"histories/{tap}.{now_us()}.jsonl"
        words = ["--name", tap, "--config", self.config, "--live", "--generate", self.profile, "--history", history]
        self.agents[tap] = self.spawn(tap, "tap", *words, *self.agent_options[tap], *options, host=self.tap_host(tap))

    def take_over(self, tap: str) -> None:
        old = self.agents[tap]
        self.start_agent(tap, "--take-over")
        self.require(old.wait(120) == 0, f"the old agent of {tap} exited with {old.returncode}")
        self.count("takeover")

    def at(self, second: float) -> None:
        time.sleep(max(0, self.start_s + second - time.time()))

    def has_left(self, seconds: float) -> bool:
        return time.time() + seconds < self.end_s

    def repeat(self, work: Callable[[], None], pause_s: float, margin_s: float = 0) -> None:
        """Works on another thread, with pauses of about that length, until shortly before the traffic ends."""

        def loop() -> None:
            while self.has_left(margin_s + 1.5 * pause_s):
                time.sleep(pause_s * self.random.uniform(0.5, 1.5))
                work()

        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()

    def sample_memory(self) -> None:
        resident_mib = {}
        for name, process in (self.nodes | self.agents).items():
            with suppress(OSError):
                resident_mib[name] = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) / 256
        disk = subprocess.run(["du", "-sk", self.config / "data"], capture_output=True, text=True, check=False)
        sample = {"second": time.time() - self.start_s, "disk_mib": int(disk.stdout.split()[0]) / 1024}
        self.append("memory.jsonl", json.dumps(sample | resident_mib))

    def strike(self, kind: str, node: str, seconds: float, is_timed: bool = True) -> None:
        """One of the `NODE_FAULTS`, and its end."""
        old = self.folder / "old-disk"
        if kind == "old disk":
            subprocess.run(["cp", "-a", self.data(node), old], stderr=subprocess.DEVNULL, check=False)
            time.sleep(4)
        self.fault(f"{kind} of {node} for {seconds:.1f} s", is_timed)
        self.count(kind)
        if kind == "pause":
            self.nodes[node].send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            self.nodes[node].send_signal(signal.SIGCONT)
        elif kind.endswith("cut"):
            self.cut([node], kind == "one-way cut")
            time.sleep(seconds)
            self.heal()
        else:
            self.kill(node)
            if kind.endswith("disk"):
                shutil.rmtree(self.data(node))
            if kind == "old disk":
                old.rename(self.data(node))
            time.sleep(0 if kind == "restart" else seconds)
            self.start(node)

    def slow_disk(self, node: str, delay_ms: int) -> Process:
        """Delays a node's syncs until the returned process is ended."""
        inject = f"inject=fdatasync:delay_enter={delay_ms}ms"
        command = ["strace", "-f", "-e", "trace=fdatasync", "-e", inject, f"--attach={self.nodes[node].pid}"]
        self.count("slow disk")
        with (self.folder / "logs/strace.log").open("ab") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def finish(self) -> None:
        for thread in self.threads:
            thread.join()
        self.require(self.watcher.wait() == 0, "the watcher failed")
        for tap, agent in self.agents.items():
            self.require(agent.poll() == 0, f"the agent of {tap} ended with {agent.returncode}")
        self.require(self.status().get("finished"), "the cluster has not finished")
        self.kill(*self.nodes)
