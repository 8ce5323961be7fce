#!/usr/bin/env python3
"""Kills clusters of earlier releases under load, and starts this release on their disks and sinks.

    scripts/upgrades.py CROSSTAP NEW-DIR OLD-CROSSTAP...

Each old program runs two clusters of three nodes: one on capture files, and one with live taps. The sink is taken away
until files wait in the outbox, and all nodes are killed. The upgrade follows the changelog, and the new nodes are
killed four more times as they start. The sink is then held against the generator's truth and the taps' answers.

It needs `duckdb`. All clusters run at once, on loopback, for about four minutes.
"""

import argparse
import json
import random
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

NODES = ["n1", "n2", "n3"]
DURATION_S = 180
PACKETS = 30_000 * DURATION_S
KILL_NEW_NODES_AFTER_S = [0.05, 0.3, 1, 3]
Process = subprocess.Popen[bytes]


class Failure(Exception):
    pass


def run(*command: str | Path) -> str:
    result = subprocess.run(command, text=True, stdin=subprocess.DEVNULL, capture_output=True, check=False)
    if result.returncode:
        raise Failure(f"{' '.join(map(str, command))} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def wait_until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 2 * DURATION_S
    while not holds():
        if time.monotonic() > deadline:
            raise Failure(f"gave up waiting until {what}")
        time.sleep(0.3)


def kill(processes: list[Process]) -> None:
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


class Cluster:
    def __init__(self, folder: Path, crosstap: Path, profile: str, captures: list[Path], is_live: bool) -> None:
        self.folder = folder
        self.crosstap = crosstap
        self.profile = profile
        self.captures = captures
        self.is_live = is_live
        self.config = folder / "crosstap.toml"
        self.sink = folder / "records"
        self.started: list[Process] = []

    def start(self, name: str, *arguments: str) -> Process:
        command = [str(self.crosstap), *arguments, f"--config={self.config}"]
        with (self.folder / f"{len(self.started):02}-{name}.log").open("w") as log:
            self.started.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        return self.started[-1]

    def start_nodes(self) -> list[Process]:
        return [self.start(node, "node", f"--name={node}", "--workers=1", "--memory=512MiB") for node in NODES]

    def start_agents(self, *file_options: str) -> list[Process]:
        if self.is_live:
            names = [f"--name={capture.stem}" for capture in self.captures]
            history = f"--history={self.folder}/{len(self.started)}.history"
            return [self.start("taps", "tap", *names, "--live", f"--generate={self.profile}", history)]
        # The small buffer spreads a file over many commits.
        options = ["--buffer=1MiB", *file_options]
        return [self.start(c.stem, "tap", f"--name={c.stem}", f"--read={c}", *options) for c in self.captures]

    def status(self) -> Any:
        command = [str(self.crosstap), "status", "--json", f"--config={self.config}"]
        return json.loads(subprocess.run(command, capture_output=True, check=False).stdout or "{}")

    def total(self, name: str) -> int:
        return int(self.status().get("totals", {}).get(name, 0))

    def run_until_killed(self) -> int:
        """Returns how many packets were committed shortly before the kill."""
        network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        addresses = ",".join(f"{node}={network}.{host}:7400" for host, node in enumerate(NODES, 1))
        taps = ",".join(capture.stem for capture in self.captures)
        run(self.crosstap, "init", self.folder, "--node", addresses, "--tap", taps, "--shards=96")
        nodes = self.start_nodes()
        wait_until("the old cluster is ready", lambda: self.status().get("ready"))
        if self.is_live:
            self.profile += f",start={int(time.time()) + 5}"
        # Since 0.7.0, the records near a capture's start are partial without it.
        knows_complete = b"--complete" in subprocess.check_output([self.crosstap, "tap", "--help"])
        agents = self.start_agents(*(["--complete"] if knows_complete else []))
        wait_until("a quarter of the traffic is committed", lambda: self.total("packets") > PACKETS // 4)

        away = self.sink.rename(self.folder / "away")
        self.sink.touch()  # A file in its place, since the first release would create the directory again.
        wait_until("a third of the traffic is committed", lambda: self.total("packets") > PACKETS // 3)
        wait_until("files wait in the outbox", lambda: self.status().get("outbox_files"))
        committed = self.total("packets")
        if any(agent.poll() is not None for agent in agents):
            raise Failure("an agent had ended before the kill")
        kill(nodes)
        for agent in agents:
            agent.terminate()
            agent.wait()
        self.sink.unlink()
        away.rename(self.sink)
        return committed

    def upgrade_and_finish(self, new: Path) -> None:
        self.crosstap = new
        self.config.write_text(re.sub(r'(?m)^max-lag = "(10|30)s".*\n', "", self.config.read_text()))
        run(new, "check", self.folder)
        for seconds in KILL_NEW_NODES_AFTER_S:
            nodes = self.start_nodes()
            time.sleep(seconds)
            kill(nodes)
        self.start_nodes()
        wait_until("the new cluster is ready", lambda: self.status().get("ready"))
        agents = self.start_agents("--complete")
        wait_until("the agents have ended", lambda: all(agent.poll() is not None for agent in agents))
        if any(agent.returncode for agent in agents):
            raise Failure("a new agent failed")
        wait_until("everything is exported", self.is_drained)

    def is_drained(self) -> bool:
        status = self.status()
        return bool(status.get("finished")) and not status["outbox_files"]

    def acknowledged_packets(self) -> tuple[int, int]:
        """How many packets the live taps were told are counted, and how many had no answer and so may be too."""
        counted = unanswered = 0
        for history in self.folder.glob("*.history"):
            for line in map(json.loads, history.read_text().splitlines()):
                if line["event"] == "pushed":
                    unanswered += sum(packets for _, packets in line["slices"])
                elif line["event"] == "answer":
                    unanswered -= line["packets"]
                    counted += line["packets"] * (line["verdict"] == "counted")
        return counted, unanswered

    def query(self, query: str) -> Any:
        files = str(self.sink / "connections/**/*.parquet").replace("'", "''")
        return json.loads(run("duckdb", "-json", "-c", query.replace("FILES", f"'{files}'")))

    def reported(self, sink: Path) -> list[tuple[int, Any]]:
        """Each minute's packets that the report uses, and those that it leaves out, if it can tell."""
        report = run(self.crosstap, "report", "loss", sink, "--by=minute", "--format=jsonl")
        return [(row["packets"], row["left_out_packets"]) for row in map(json.loads, report.splitlines())]

    def unreported_with_format_1(self) -> list[int]:
        """Summaries of format 1 count only whole records, and make their minutes' `left_out_packets` null.
        So the later summaries are also read by themselves. Gives what the reports lack of each part."""
        later = self.folder / "later"
        shutil.copytree(self.sink / "summaries", later / "summaries", ignore=shutil.ignore_patterns("*.rollup"))
        for summary in list(later.rglob("*.summary")):
            if summary.read_bytes().startswith(b"crosstap summary\x01"):
                summary.unlink()
        [packets] = self.query("""SELECT
            sum(c2s_packets + s2c_packets) FILTER (decode(value) = '1' AND NOT partial)::BIGINT AS earlier,
            sum(c2s_packets + s2c_packets) FILTER (decode(value) > '1')::BIGINT AS later
            FROM read_parquet(FILES, union_by_name = true, filename = true)
            JOIN parquet_kv_metadata(FILES) ON file_name = filename WHERE decode(key) = 'crosstap.format'""")
        used = sum(used or 0 for used, _ in self.reported(self.sink))
        used_later, left_out = (sum(filter(None, column)) for column in zip(*self.reported(later)))
        return [packets["earlier"] - (used - used_later), packets["later"] - used_later - left_out]

    def judge(self) -> str:
        # Without gaps, this demands exactly the generator's packets in each connection's records.
        run(self.crosstap, "verify", self.sink, f"--profile={self.profile}", *["--gaps"] * self.is_live)
        [found] = self.query("""SELECT count(*) AS records, count(*) FILTER (partial) AS partial,
            sum(c2s_packets + s2c_packets)::BIGINT AS packets, sum(c2s_sightings + s2c_sightings)::BIGINT AS sightings
            FROM read_parquet(FILES, union_by_name = true)""")
        rows = self.query("""SELECT DISTINCT decode(value) AS format FROM parquet_kv_metadata(FILES)
            WHERE decode(key) = 'crosstap.format' ORDER BY 1""")
        formats = [row["format"] for row in rows]
        minutes = [used + (left_out or 0) for used, left_out in self.reported(self.sink)]
        unreported = self.unreported_with_format_1() if "1" in formats else [found["packets"] - sum(minutes)]
        found |= {"formats": formats, "reported": minutes, "unreported": unreported}

        checks = {
            "the sink has the cluster's records": found["records"] == self.total("records"),
            "the sink has the cluster's packets": found["sightings"] == self.total("packets"),
            "reports have every minute": len(minutes) >= DURATION_S // 60,
            "reports have the records' packets": not any(unreported),
        }
        if self.is_live:
            counted, unanswered = self.acknowledged_packets()
            found |= {"acknowledged": counted, "unanswered": unanswered}
            checks["the records have the acknowledged packets"] = 0 <= found["sightings"] - counted <= unanswered
        else:
            checks["no record is partial"] = not found["partial"]
        if failed := [check for check, holds in checks.items() if not holds]:
            raise Failure(f"it is not true that {', or that '.join(failed)}: {found}")
        return str(found)


def play(cluster: Cluster, new: Path) -> bool:
    name = f"{cluster.folder.name}, from {cluster.crosstap}"
    try:
        committed = cluster.run_until_killed()
        cluster.upgrade_and_finish(new)
        print(f"ok {name}: killed after {committed} packets; {cluster.judge()}", flush=True)
        return True
    except Failure as failure:
        print(f"FAILED {name}: {failure}", flush=True)
        return False
    finally:
        kill(cluster.started)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("crosstap", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("old", type=Path, nargs="+")
    parser.add_argument("--seed", type=int, default=random.randrange(100_000))
    args = parser.parse_args()
    folder = args.folder.absolute()
    folder.mkdir()
    profile = f"carrier,seed={args.seed},taps=3,pps={PACKETS // DURATION_S},duration={DURATION_S}s"
    print(profile, flush=True)
    run(args.crosstap, "gen", profile, "--out", folder / "traffic")
    captures = sorted(folder.glob("traffic/*.pcap"))
    clusters = [
        Cluster(folder / f"{number}-{feed}", old, profile, captures, is_live=feed == "live")
        for number, old in enumerate(args.old, 1)
        for feed in ["files", "live"]
    ]
    with ThreadPoolExecutor(len(clusters)) as pool:
        passed = list(pool.map(lambda cluster: play(cluster, args.crosstap), clusters))
    sys.exit(not all(passed))


if __name__ == "__main__":
    main()
