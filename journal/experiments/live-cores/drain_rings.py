"""Times `crosstap tap --interface` on a veth pair. Run it under `unshare -n`.

As many frames warm the agent up as are timed. Then, by default, it stops the agent, fills its rings, lets it go on, and times it until it is idle. With --steady the agent
runs all along, with its default rings. No node runs, so the batches stay in the agent's buffer.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path


def shell(command: str) -> str:
    return subprocess.run(
        command, shell=True, check=True, capture_output=True, text=True
    ).stdout.strip()


def cpu_s(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)


def wait_until_idle(pid: int) -> float:
    """Returns when the process began 100 ms in which it took under 5 ms of CPU."""
    samples = [(time.monotonic(), cpu_s(pid))]
    while len(samples) < 50 or samples[-1][1] - samples[-50][1] > 0.005:
        time.sleep(0.002)
        samples.append((time.monotonic(), cpu_s(pid)))
    return samples[-50][0]


def measure(options: argparse.Namespace, agent: subprocess.Popen[bytes]) -> str:
    senders = len(os.sched_getaffinity(0))
    send = f"{options.send} far {options.pcap} {2 * options.frames} {senders} {options.wrap} {options.rate}"
    time.sleep(1)
    wait_until_idle(agent.pid)
    time.sleep(2)
    with subprocess.Popen(send.split(), stdout=subprocess.PIPE, text=True) as sender:
        assert sender.stdout and sender.stdout.readline() == "half\n"
        if not options.steady:
            agent.send_signal(signal.SIGSTOP)
        before_s = cpu_s(agent.pid)
        sent = f"sent at {sender.stdout.read().strip()} M/s"
    began = time.monotonic()
    agent.send_signal(signal.SIGCONT)
    if options.steady:
        time.sleep(2.5)
    else:
        sent += f", taken at {options.frames / (wait_until_idle(agent.pid) - began) / 1e6:.1f} M/s"
    return f"{sent}, {(cpu_s(agent.pid) - before_s) / options.frames * 1e9:.1f} ns of CPU each"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ["crosstap", "send", "pcap", "cores"]:
        parser.add_argument(name)
    parser.add_argument("--wrap", default="plain")
    parser.add_argument("--frames", type=int, default=5_000_000)
    parser.add_argument("--rate", default="0")
    parser.add_argument("--steady", action="store_true")
    options = parser.parse_args()
    shell(
        "sysctl net.ipv6.conf.default.disable_ipv6=1 && ip link add name near type veth peer name far"
    )
    shell("ip link set near mtu 2000 up && ip link set far mtu 2000 up")
    with tempfile.TemporaryDirectory() as folder:
        shell(f"{options.crosstap} init {folder} --node n1=127.0.0.1:7400 --tap t")
        tap = f"tap --config {folder}/crosstap.toml --name t --interface near --tunnel-ends 192.0.2.0/30"
        tap += f" --history {folder}/history" + (
            "" if options.steady else " --ring-size 4GiB"
        )
        with subprocess.Popen(
            f"taskset -c {options.cores} {options.crosstap} {tap}".split()
        ) as agent:
            try:
                result = measure(options, agent)
                time.sleep(5.5)
            finally:
                agent.kill()
        lines = [
            json.loads(line)
            for line in Path(folder, "history").read_text().splitlines()
        ]
        batched = sum(
            packets for line in lines for _, packets in line.get("slices", [])
        )
        # The senders stop in mid-flight, which the agent rightly takes for a dark mirror. That marks the last batch.
        lossy = sum([line["lossy"] for line in lines if line.get("slices")][:-1])
        print(
            f"{result}; {2 * options.frames - batched} missing, {lossy} batches lossy before the last"
        )


main()
