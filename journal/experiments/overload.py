"""Overloads three nodes for ten minutes by narrowing their links, and prints what becomes of the records.

    unshare --net --mount python3 overload.py CROSSTAP DIR LOAD TAPS BUFFER

Start two at once, with DIRs side by side. The one with a LOAD of 0 keeps wide links, and notes what they carry. From
the 120th to the 720th second, the links of the other carry 1/LOAD of that.
It needs `duckdb`, `ip` and `tc`.
"""

import json
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

BINARY, FOLDER, LOAD, TAPS, BUFFER = sys.argv[1:]
UNLOADED_KBIT_S = Path(FOLDER).with_name("unloaded-kbit-s")
WIDE_KBIT_S = 10_000_000
NODES = [1, 2, 3]
NARROW_S, WIDE_S, END_S = 120, 720, 1020
CONFIG = f"--config={FOLDER}/crosstap.toml"
processes: list[subprocess.Popen[bytes]] = []


def run(line: str) -> str:
    return subprocess.check_output(line.split(), text=True)


def launch(name: str, line: str) -> None:
    with Path(FOLDER, f"{name}.log").open("w") as log:
        processes.append(
            subprocess.Popen([*line.split(), CONFIG], stdout=log, stderr=log)
        )


def status() -> Any:
    answer = subprocess.run(
        [BINARY, "status", "--json", CONFIG], capture_output=True, check=False
    )
    return json.loads(answer.stdout or "null")


def received_bytes() -> int:
    return sum(
        int(json.loads(run(f"tc -j -s qdisc show dev to{node}"))[0]["bytes"])
        for node in NODES
    )


def shape(kbit_s: int) -> None:
    for node in NODES:
        run(
            f"tc qdisc replace dev to{node} root tbf rate {kbit_s}kbit burst 32kb latency 100ms"
        )


def start_cluster(taps: list[str]) -> None:
    assert not run("ip route"), "use unshare --net --mount"
    run("mount -t tmpfs run /run")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for node in NODES:
        run(f"ip netns add n{node}")
        run(f"ip link add to{node} up type veth peer name wire netns n{node}")
        run(f"ip address add 10.0.{node}.1/24 dev to{node}")
        for line in [
            f"address add 10.0.{node}.2/24 dev wire",
            "link set wire up",
            "link set lo up",
        ]:
            run(f"nsenter --net=/run/netns/n{node} ip {line}")
        run(
            f"nsenter --net=/run/netns/n{node} ip route add default via 10.0.{node}.1 congctl cubic"
        )
        run(f"ip route add 10.0.{node}.2 dev to{node} congctl cubic")
    nodes = ",".join(f"n{node}=10.0.{node}.2:7400@dc{node}" for node in NODES)
    run(
        f"{BINARY} init {FOLDER} --node {nodes} --shards 144 --tap "
        + ",".join(f"{t}@{t[:3]}" for t in taps)
    )
    for node in NODES:
        options = f"--name=n{node} --workers=2 --memory=512MiB"
        launch(f"n{node}", f"nsenter --net=/run/netns/n{node} {BINARY} node {options}")
    while not (status() or {}).get("ready"):
        time.sleep(1)


def play() -> int:
    count = int(TAPS)
    taps = [f"dc{at * 7 // count + 1}-tap{at + 1:0{len(TAPS)}}" for at in range(count)]
    start_cluster(taps)
    start = (int(time.time()) + 65) // 60 * 60
    profile = (
        f"carrier,skew=0,packets=288,taps={TAPS},pps=2M,duration={END_S}s,start={start}"
    )
    options = f"--name={','.join(taps)} --buffer={BUFFER} --spool-size=4MiB"
    launch("taps", f"{BINARY} tap --live --generate {profile} {options}")
    shape(WIDE_KBIT_S)
    received = [0]
    for second in range(10, END_S, 10):
        time.sleep(max(0, start + second - time.time()))
        received = [*received[-4:], received_bytes()]
        kbit_s = (received[-1] - received[0]) // (
            125 * len(NODES) * 10 * (len(received) - 1)
        )
        if not float(LOAD):
            with UNLOADED_KBIT_S.open("a") as notes:
                print(kbit_s, file=notes)
        elif NARROW_S <= second < WIDE_S:
            shape(int(int(UNLOADED_KBIT_S.read_text().split()[-1]) / float(LOAD)))
        else:
            shape(WIDE_KBIT_S)
        if now := status():
            books = [tap["books"] for tap in now["taps"] if tap["books"]]
            print(
                second,
                f"behind {start + second - now['committed_us'] // 10**6} paused {now['paused_shards']}",
                *(
                    f"{name} {now['totals'][name + '_records']}"
                    for name in ["partial", "late"]
                ),
                f"dropped {sum(own['dropped'] for own in books)}",
                f"link {kbit_s} kbit/s",
                [node["shards"] for node in now["nodes"]],
                flush=True,
            )
    processes[-1].wait(60)
    time.sleep(5)
    return start


try:
    START = play()
finally:
    for process in processes:
        if process.poll() is None:
            process.kill()
            process.wait()
FILES = f"'{FOLDER}/records/**/*.parquet'"
QUERY = f"""
    select floor((epoch(last_seen) - {START}) / 60)::int as minute, count(*) as records, count_if(not partial) as whole,
        count_if(not partial and epoch(last_modified) + 1 - epoch(last_seen) <= 30) as punctual
    from read_parquet({FILES}, filename = true) join read_blob({FILES}) using (filename) group by 1 order by 1"""
subprocess.run(["duckdb", "-csv", "-c", QUERY], check=True)
