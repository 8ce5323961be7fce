"""Makes captures of real Linux TCP in the format of the lab captures. Needs root, iproute2 and nftables.

python3 make.py DIR --seed 1 --rtt-ms 1 150 --loss 0.02
cargo run --release -p crosstap-accuracy -- --captures DIR columns
"""

import argparse
import asyncio
import zlib
from ipaddress import ip_address
from multiprocessing import Pipe, Process
from pathlib import Path
from random import Random

import pcaps
import truth
import workload
from hosts import Host
from relay import Relay
from scenarios import SCENARIOS


def make_host(v4_prefix: str, v6_prefix: str, numbers: range, sysctls: dict[str, int]) -> Host:
    return Host([f"{v4_prefix}{n}" for n in numbers], [f"{v6_prefix}{n}" for n in numbers], sysctls)


def make(name: str, args: argparse.Namespace) -> None:
    scenario, seed = SCENARIOS[name], args.seed + zlib.crc32(name.encode())
    random = Random(seed)
    server = make_host("198.51.100.", "2001:db8:5::", range(1, 4), {})
    stacks = [{}, {"ipv4/tcp_timestamps": 0}, {"ipv4/tcp_timestamps": 0, "ipv4/tcp_sack": 0}]
    clients = [make_host("192.0.2.", "2001:db8:c::", range(10 * n + 1, 10 * n + 7), s) for n, s in enumerate(stacks)]
    if scenario.nat:
        for client in clients:
            client.translate()
    tuns = {ip_address(address).packed: host.tun for host in [server, *clients] for address in host.v4 + host.v6}
    plans = [workload.make_plan(random, scenario, clients, server) for _ in range(scenario.connections)]

    ours, theirs = Pipe()
    relay = Process(target=Relay(scenario, seed, args.rtt_ms, args.loss).run, args=(tuns, server.tun, theirs))
    relay.daemon = True
    relay.start()
    theirs.close()
    asyncio.run(workload.play(plans, server))
    ours.send(None)
    log = ours.recv()

    folder = args.folder / "lab" / name
    folder.mkdir(parents=True)
    if scenario.gaps:
        pcaps.cut_gaps(log, random)
    pcaps.write(folder, log, scenario, random)
    print(f"{name}: {truth.write(folder, log, plans)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--rtt-ms", type=float, nargs=2, required=True, help="the shortest and the longest path")
    parser.add_argument("--loss", type=float, required=True, help="each path gets 0, 0.5, 1 or 3 times this")
    parser.add_argument("--only", nargs="+", choices=SCENARIOS, default=SCENARIOS, metavar="SCENARIO")
    args = parser.parse_args()
    runs = [Process(target=make, args=(name, args)) for name in args.only]
    for run in runs:
        run.start()
    for run in runs:
        run.join()
    raise SystemExit(any(run.exitcode for run in runs))


if __name__ == "__main__":
    main()
