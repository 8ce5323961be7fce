"""What happens in each run. All traffic is uneven, with skewed clocks and connections that fall silent."""

import itertools
import shutil
import signal
import time
from collections.abc import Callable

from clients import ClickHouse, Kafka, Readers, Shipper
from rig import NODE_FAULTS, Rig, now_us, shell

TRAFFIC = "packets=100,clock-skew=5ms,silent=3,silence=90s"
LIGHT = f"pps=40k,{TRAFFIC}"
FIRST_FAULT_S = 20
ONE_LATE_TAP = {7: ("--lag=3s",)}


def node_faults(rig: Rig, leader_share: float = 0.5, spared: tuple[str, ...] = (), is_timed: bool = True) -> None:
    """One fault at a time, each once `status` allows it. The `spared` nodes are never restarted."""
    rig.at(FIRST_FAULT_S)
    while True:
        for kind in rig.random.sample(NODE_FAULTS, len(NODE_FAULTS)):
            leader = rig.settle()["leader"]
            time.sleep(rig.random.uniform(0, 2))
            if not rig.has_left(25):
                return
            allowed = [node for node in rig.nodes if node not in spared or kind == "pause" or kind.endswith("cut")]
            is_leader = leader in allowed and rig.random.random() < leader_share
            node = leader if is_leader else rig.random.choice(allowed)
            if node == leader:
                rig.count("fault of the leader")
            rig.strike(kind, node, rig.random.choice([1, 2, 4, 7, 13]), is_timed)


def take_over_in_turn(rig: Rig, taps: list[str], pause_s: float) -> None:
    order = itertools.cycle(rig.random.sample(taps, len(taps)))
    rig.at(10)
    rig.repeat(lambda: rig.take_over(next(order)), pause_s, 30)


def finish(rig: Rig, *shippers: Shipper | ClickHouse | Kafka) -> None:
    rig.finish()
    for shipper in shippers:
        shipper.finish()


def soak(rig: Rig, seconds: int) -> None:
    """Node faults and takeovers, with readers and shippers. Two nodes and one agent run throughout."""
    rig.declare()
    rig.begin("pps=100k,packets=350,clock-skew=5ms,silent=3,silence=90s", seconds, dict(ONE_LATE_TAP))
    Readers(rig)
    shippers = Shipper(rig, "steady-once"), Shipper(rig, "killed", life_s=20)
    take_over_in_turn(rig, rig.taps[1:], 20)
    node_faults(rig, spared=tuple(node["name"] for node in rig.settle()["nodes"] if not node["voter"]))
    finish(rig, *shippers)


def flight(rig: Rig, seconds: int) -> None:
    """A paused node holds commits up, while another node restarts or all do."""
    rig.declare()
    rig.begin(LIGHT, seconds)
    Readers(rig)
    shipper = Shipper(rig, "killed", life_s=5)
    rig.at(FIRST_FAULT_S)
    for turn in itertools.count():
        rig.settle()
        time.sleep(rig.random.uniform(2, 4))
        if not rig.has_left(25):
            break
        paused, other = rig.random.sample(list(rig.nodes), 2)
        restarted = list(rig.nodes) if turn % 5 == 4 else [other]
        began = rig.fault(f"pause {paused}, and restart {' '.join(restarted)}")
        rig.nodes[paused].send_signal(signal.SIGSTOP)
        time.sleep(rig.random.uniform(0.2, 2.5))
        rig.kill(*restarted)
        rig.start(*restarted)
        time.sleep(rig.random.uniform(0, 1))
        rig.nodes[paused].send_signal(signal.SIGCONT)
        rig.count(f"restart of {len(restarted)} in a pause")
        if len(restarted) > 1:
            rig.note("outage", from_us=began, until_us=now_us())
    finish(rig, shipper)


def turns(rig: Rig, seconds: int) -> None:
    """A site is cut off with its taps. Mostly a node restarts while the backlog is taken in turns."""
    rig.declare()
    rig.begin(LIGHT, seconds)
    Readers(rig)
    rig.at(FIRST_FAULT_S)
    for turn in itertools.count():
        rig.settle()
        if not rig.has_left(45):
            break
        site = rig.random.choice(sorted(set(rig.sites.values())))
        began = rig.fault(f"cut {site} off for 16 s")
        rig.cut([site, *(node for node in rig.nodes if rig.sites[node] == site)])
        time.sleep(16)
        rig.heal()
        rig.count("site cut")
        for tap in rig.taps:
            if rig.tap_host(tap) == site:
                rig.note("tap_silent", tap=tap, from_us=began, until_us=now_us())
        if turn % 4 != 3:
            time.sleep(rig.random.uniform(0.5, 2.5))
            rig.strike("restart", rig.random.choice(list(rig.nodes)), 0, is_timed=False)
        time.sleep(rig.random.uniform(25, 30))
    rig.finish()


def spares(rig: Rig, seconds: int) -> None:
    """With some nodes absent and some slow, files wait for the sink. Then a disk that holds them is lost."""
    rig.declare(nodes=9)
    rig.begin("pps=100k,packets=12,clock-skew=5ms", seconds)
    shell(f"mount --bind {rig.sink} {rig.sink}")
    rig.at(FIRST_FAULT_S + 5)
    while rig.has_left(60):
        members = [node["name"] for node in rig.settle()["nodes"] if not node["voter"]]
        absent = rig.random.sample(members, rig.random.choice([1, 2]))
        for node in absent:
            rig.fault(f"kill {node}", is_timed=True)
            rig.kill(node)
            rig.count("absent node")
            time.sleep(3)
            rig.wait("copy again", lambda status: status["ready"] and not status["pieces_short_of_copies"])
        victim, *slow = rig.random.sample([node for node in rig.nodes if node not in absent], 3)
        began = rig.fault(f"slow disks on {' '.join(slow)}, and a read-only sink")
        tracers = [rig.slow_disk(node, rig.random.choice([300, 700, 1500])) for node in slow]
        shell(f"mount -o remount,ro,bind {rig.sink} || (sleep 0.3; mount -o remount,ro,bind {rig.sink})")
        time.sleep(rig.random.uniform(6, 9))
        rig.require(rig.status().get("outbox_files"), "no file waited, so the turn tested nothing")
        rig.strike("empty disk", victim, 2, is_timed=False)
        shell(f"mount -o remount,rw,bind {rig.sink}")
        time.sleep(3)
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
        rig.note("outage", from_us=began, until_us=now_us())
        rig.start(*absent)
        time.sleep(10)
    rig.finish()


def votes(rig: Rig, seconds: int) -> None:
    """Every fault hits the leader."""
    rig.declare()
    rig.begin(LIGHT, seconds)
    node_faults(rig, leader_share=1)
    rig.finish()


def seamless(rig: Rig, seconds: int) -> None:
    """One takeover after another, while nodes fail."""
    rig.declare()
    rig.begin(LIGHT, seconds, dict(ONE_LATE_TAP))
    Readers(rig)
    take_over_in_turn(rig, rig.taps, 1)
    node_faults(rig)
    rig.finish()


def stalled(rig: Rig, seconds: int) -> None:
    """The same, and one tap stalls again and again."""

    def stall() -> None:
        began = now_us()
        rig.agents[rig.taps[0]].send_signal(signal.SIGSTOP)
        time.sleep(rig.random.uniform(6, 20))
        rig.agents[rig.taps[0]].send_signal(signal.SIGCONT)
        rig.note("tap_silent", tap=rig.taps[0], from_us=began, until_us=now_us())
        rig.count("stall")

    rig.declare()
    rig.begin(LIGHT, seconds)
    Readers(rig)
    take_over_in_turn(rig, rig.taps[1:], 2)
    rig.repeat(stall, 35, 30)
    node_faults(rig, is_timed=False)
    rig.finish()


def targets(rig: Rig, seconds: int) -> None:
    """Shippers and their targets are killed, while nodes fail."""
    rig.declare()
    rig.begin(LIGHT, seconds)
    shippers = ClickHouse(rig), Kafka(rig), Shipper(rig, "steady-once")
    node_faults(rig)
    finish(rig, *shippers)


def founding(rig: Rig, seconds: int) -> None:
    """Nodes are killed as they found the cluster. Later all start on empty disks with the old ticket, and must wait."""
    rig.declare()
    ticket = rig.config / "founding-ticket"
    saved = ticket.read_bytes()
    rig.start(*rig.sites)
    for _ in range(6):
        time.sleep(rig.random.uniform(0.02, 1.2))
        nodes = rig.random.sample(list(rig.nodes), rig.random.choice([1, 2, 5]))
        rig.kill(*nodes)
        rig.start(*nodes)
        rig.count("kill in the founding")
    order = rig.spawn("admin", "admin", "found", "--config", rig.config)
    rig.begin(LIGHT, seconds)
    order.wait()
    rig.at(FIRST_FAULT_S)
    while rig.has_left(50):
        rig.settle()
        ticket.write_bytes(saved)
        rig.strike("empty disk", "n1", 1)
        rig.settle()
        began = rig.fault("start all nodes on empty disks, with the old ticket")
        rig.kill(*rig.nodes)
        disks = (rig.config / "data").rename(rig.folder / "disks")
        (rig.config / "data").mkdir()
        ticket.write_bytes(saved)
        rig.start(*rig.nodes)
        order = rig.spawn("admin", "admin", "found", "--config", rig.config)
        time.sleep(6)
        rig.require(order.poll() != 0 and not rig.status().get("leader"), "a second cluster was founded")
        order.kill()
        order.wait()
        rig.kill(*rig.nodes)
        shutil.rmtree(rig.config / "data")
        disks.rename(rig.config / "data")
        rig.start(*rig.nodes)
        rig.settle()
        rig.note("outage", from_us=began, until_us=now_us())
        rig.count("start of all on empty disks")
        time.sleep(20)
    rig.finish()


def pause(rig: Rig, seconds: int) -> None:
    """Links are too narrow until shards are paused. Then nodes fail and taps are taken over, and all shards return."""
    rig.declare(nodes=3, taps=2, options=["--max-lag=60s", "--failure-timeout=4s"])
    rig.begin("pps=300k,packets=288,skew=0", seconds, {1: ["--buffer=52MiB"]})
    shipper = Shipper(rig, "killed", life_s=20)
    rig.at(21)
    taps = rig.settle()["taps"]
    began = rig.fault("narrow the links from the taps")
    for tap in taps:
        usual_kib_s = tap["books"]["sent_bytes"] / 1024 / 20 / len(rig.nodes)
        for node in rig.nodes:
            rig.drop([rig.tap_host(tap["name"])], [node], f"limit rate over {int(usual_kib_s * 0.62)} kbytes/second")
    rig.wait("pause shards", lambda status: status["paused_shards"], 200)
    time.sleep(10)
    rig.heal()
    rig.wait("catch up", lambda status: status["committed_us"] + 4_000_000 > now_us())
    rig.note("overload", from_us=began, until_us=now_us())
    Readers(rig)
    for kind in rig.random.sample(NODE_FAULTS, len(NODE_FAULTS)):
        status = rig.settle()
        rig.count(f"fault with {'some' if status['paused_shards'] else 'no'} shards paused")
        rig.strike(kind, rig.random.choice([status["leader"], *rig.nodes]), 5, is_timed=False)
        rig.take_over(rig.random.choice(rig.taps))
    rig.wait("bring all shards back", lambda status: not status["paused_shards"], rig.end_s - time.time())
    finish(rig, shipper)


ALL: dict[str, Callable[[Rig, int], None]] = {
    play.__name__: play for play in [soak, flight, turns, spares, votes, seamless, stalled, targets, founding, pause]
}
