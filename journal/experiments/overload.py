"""Overloads three nodes for ten minutes, and prints what becomes of the records.

    unshare --net --mount python3 overload.py CROSSTAP DIR TAPS TRAFFIC BUFFER LIMIT LOAD [OPTION...]

From the 120th to the 720th second, the nodes get 1/LOAD of what they use unloaded. If LIMIT is `cores`, that is a fixed
share of a core, which is set in the first 90 s so that commits go at a speed of 1/LOAD. If it is `kbit_s`, their links
follow those of a twin that has run with a LIMIT of `none`, in a DIR beside theirs. TRAFFIC holds the generator's
settings, such as `pps=2M,packets=60`, and any OPTIONs go to `crosstap init`.
It needs four cores, `duckdb`, `ip`, `tc`, and for `cores` the processor's controller of cgroup version 1.
"""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from statistics import mean, median
from typing import Any

BINARY, FOLDER, TAPS, TRAFFIC, BUFFER, LIMIT, LOAD, *OPTIONS = sys.argv[1:]
TWINS_USE = Path(FOLDER).with_name("twins-use.jsonl")
COUNTS = Path(FOLDER, "counts.csv")
PERIOD_US = 20_000
QUOTAS_COST = 1.18
NODES = [1, 2, 3]
GROUPS = [Path(f"/sys/fs/cgroup/cpu/overload-{os.getpid()}-n{node}") for node in NODES]
CORES = sorted(os.sched_getaffinity(0))
NARROW_S, WIDE_S, END_S = 120, 720, 1020
CONFIG = f"--config={FOLDER}/crosstap.toml"
processes: list[subprocess.Popen[bytes]] = []
# For each tenth second: a node's mean processor time, and the committed traffic, both in seconds.
progress: dict[int, tuple[float, float]] = {}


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


def processor_s() -> list[float]:
    stats = [Path(f"/proc/{own.pid}/stat") for own in processes]
    return [sum(map(int, stat.read_text().split()[13:15])) / 100 for stat in stats]


def allowance(second: int) -> float:
    """What a node may use. The copies grow for ten minutes, as dormant connections pile up, so a link has to as well."""
    if LIMIT == "cores":
        return needed_cores(second) / float(LOAD)
    lines = TWINS_USE.read_text().splitlines()[second // 10 - 3 : second // 10 + 4]
    return median(float(json.loads(line)[LIMIT]) for line in lines) / float(LOAD)


def needed_cores(second: int) -> float:
    """A node's processor time for a second of traffic. A quota raises it, so it is measured again under the quota."""
    is_guess = second < NARROW_S + 30
    since, until = (80, NARROW_S) if is_guess else (NARROW_S, NARROW_S + 90)
    known = [at for at in progress if since <= at <= until]
    used_s, committed_s = (
        last - first for first, last in zip(progress[known[0]], progress[known[-1]])
    )
    return used_s / committed_s * (QUOTAS_COST if is_guess else 1)


def limit(second: int) -> None:
    narrow = NARROW_S <= second < WIDE_S
    amount = allowance(second) if narrow else 0
    for node, group in zip(NODES, GROUPS):
        bucket = f"tbf rate {int(amount)}kbit burst 32kb latency 100ms"
        queue = bucket if narrow and LIMIT == "kbit_s" else "pfifo"
        run(f"tc qdisc replace dev to{node} root {queue}")
        if LIMIT == "cores":
            group.mkdir(exist_ok=True)
            for name, value in {
                "cgroup.procs": processes[node - 1].pid,
                "cpu.shares": 100_000,
                "cpu.cfs_period_us": PERIOD_US,
                "cpu.cfs_quota_us": int(amount * PERIOD_US) if narrow else -1,
            }.items():
                (group / name).write_text(str(value))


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
        f"{BINARY} init {FOLDER} --node {nodes} --shards 144 {' '.join(OPTIONS)} --tap "
        + ",".join(f"{t}@{t[:3]}" for t in taps)
    )
    for node in NODES:
        options = f"--name=n{node} --workers=2 --memory=512MiB"
        # A small quota that is spread over many cores starves single threads for seconds.
        place = f"nsenter --net=/run/netns/n{node} taskset -c {CORES[node - 1]}"
        launch(f"n{node}", f"{place} {BINARY} node {options}")
    while not (status() or {}).get("ready"):
        time.sleep(1)


def count_records(start: int) -> None:
    """Counts the records that have come, by the minute of their last packet, and deletes their files."""
    files = [str(path) for path in Path(FOLDER, "records").rglob("*.parquet")]
    query = f"""
        set threads = 1;
        select floor((epoch(last_seen) - {start}) / 60)::int, count(*), count_if(not partial),
            count_if(not partial and epoch(last_modified) + 1 - epoch(last_seen) <= 30),
            coalesce(max(epoch(last_modified) + 1 - epoch(last_seen)) filter (not partial), 0)
        from read_parquet({files}, filename = true) join read_blob({files}) using (filename) group by 1"""
    if files:
        with COUNTS.open("a") as counts:
            line = ["duckdb", "-csv", "-noheader", "-c", query]
            subprocess.run(line, stdout=counts, check=True)
    for file in files:
        Path(file).unlink()


def play() -> None:
    count = int(TAPS)
    taps = [
        f"dc{at * min(7, count) // count + 1}-tap{at + 1:0{len(TAPS)}}"
        for at in range(count)
    ]
    start_cluster(taps)
    start = (int(time.time()) + 65) // 60 * 60
    profile = f"carrier,skew=0,{TRAFFIC},taps={TAPS},duration={END_S}s,start={start}"
    options = f"--name={','.join(taps)} --buffer={BUFFER} --spool-size=4MiB"
    place = "taskset -c " + ",".join(map(str, CORES[len(NODES) :]))
    launch("taps", f"{place} {BINARY} tap --live --generate {profile} {options}")
    print("start", start, flush=True)
    limit(0)
    received, used_s = 0, processor_s()
    for second in range(10, END_S, 10):
        time.sleep(max(0, start + second - time.time()))
        before, received = received, received_bytes()
        kbit_s = (received - before) // (125 * len(NODES) * 10)
        before_s, used_s = used_s, processor_s()
        cores = [round((new - old) / 10, 3) for old, new in zip(before_s, used_s)]
        if now := status():
            books = [tap["books"] for tap in now["taps"] if tap["books"]]
            # Not the committed position, which stands still while shards are deferred.
            done_s = (
                second * now["totals"]["packets"] / sum(own["read"] for own in books)
            )
            progress[second] = (mean(used_s[:-1]), done_s)
            print(
                second,
                f"done {done_s:.1f}",
                f"behind {time.time() - now['committed_us'] / 10**6:.1f} paused {now['paused_shards']}",
                *(
                    f"{name} {now['totals'][name + '_records']}"
                    for name in ["partial", "late"]
                ),
                f"dropped {sum(own['dropped'] for own in books)}",
                f"committed {now['totals']['committed_bytes'] // 10**6} MB",
                f"link {kbit_s} kbit/s cores {cores}",
                [node["shards"] for node in now["nodes"]],
                [list((node["usage"] or {}).values()) for node in now["nodes"]],
                flush=True,
            )
        if LIMIT == "none":
            with TWINS_USE.open("a") as notes:
                print(json.dumps({"kbit_s": kbit_s}), file=notes)
        else:
            limit(second)
        count_records(start)
    processes[-1].wait(60)
    time.sleep(5)
    count_records(start)


signal.signal(signal.SIGTERM, signal.default_int_handler)
try:
    play()
finally:
    for process in processes:
        if process.poll() is None:
            process.kill()
            process.wait()
    for group in filter(Path.exists, GROUPS):
        group.rmdir()
QUERY = f"""
    select minute, sum(records) as records, sum(whole) as whole, sum(punctual) as punctual,
        round(max(delay_s), 1) as worst_delay_s
    from '{COUNTS}' as counts(minute, records, whole, punctual, delay_s) group by 1 order by 1"""
subprocess.run(["duckdb", "-csv", "-c", QUERY], check=True)
