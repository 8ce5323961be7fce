"""One machine's part of a run. README.md has the order of the steps."""

from __future__ import annotations

import argparse
import contextlib
import functools
import json
import os
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import plan as settings
import watch
from plan import BUCKET, Plan

SINK = f"s3://{BUCKET}/run"
SAMPLE = f"s3://{BUCKET}/sample"
PATIENCE_S = 300
# The late tap's watermark is known only to the batch, so records are counted in spans that divide any usual batch.
FILES_QUERY = """SELECT parse_filename(filename) AS name, epoch_ms(last_seen) // 250 * 250000 AS seen_us,
    partial_reasons::VARCHAR AS reasons, partial_scope::VARCHAR AS scope,
    count(*) AS records, sum(c2s_sightings + s2c_sightings)::BIGINT AS sightings
    FROM read_parquet('{}/*.parquet', filename = true) GROUP BY ALL"""


class Host:
    def __init__(self, plan: Plan, name: str, data: Path, out: Path) -> None:
        self.plan, self.name, self.data, self.out = plan, name, data, out
        self.pids: dict[int, str] = {}
        self.filer = f"http://{plan.address(plan.watcher)}:{settings.FILER_PORT}"
        os.environ.update(plan.sink_settings(name))
        for folder in (data, out):
            folder.mkdir(parents=True, exist_ok=True)

    def spawn(self, log: str, *command: object) -> None:
        with (self.out / f"{log}.log").open("a") as file:
            words = [str(word) for word in command]
            self.pids[subprocess.Popen(words, stdout=file, stderr=file, cwd=self.data).pid] = words[0]

    def keep_noting(self, name: str, pause_s: float, look: Callable[[], Iterator[watch.Note]]) -> None:
        job = (self.out / f"{name}.jsonl", pause_s, look)
        threading.Thread(target=watch.keep_noting, args=job, daemon=True).start()

    def run(self, start: int) -> None:
        """Starts this machine's programs, and watches them until it is stopped. Repeat it to restart a node."""
        plan = self.plan
        if self.name in plan.tap_hosts:
            self.start_taps(start)
        if self.name in [plan.watcher, *plan.sink_hosts]:
            self.start_sink()
        if self.name in plan.node_hosts():
            listen = f"--listen={plan.listen_address(self.name)}:{settings.NODE_PORT}"
            # No cluster is founded without its bucket.
            request(f"{plan.endpoint(self.name)}/{BUCKET}?max-keys=1")
            self.spawn("node", "crosstap", "node", "--name", self.name, "--data=node", listen, *plan.node_options)
            threads = functools.partial(watch.node_threads, [*self.pids][-1], {})
            self.keep_noting("threads", 0.05, threads)
        if self.name == plan.watcher:
            (self.out / "start").write_text(str(start))
            new_files = functools.partial(watch.new_files, plan.endpoint(self.name), set(), {})
            self.keep_noting("status", 1, watch.status)
            self.keep_noting("arrivals", 0.15, new_files)
        own = [pid for pid, program in self.pids.items() if program == "crosstap"]
        watch.keep_noting(self.out / "machine.jsonl", 1, lambda: watch.machine(own))

    def finish(self, start: int) -> None:
        """Waits for the end of the run, and does this machine's part of the checks."""
        plan = self.plan
        if self.name in plan.node_hosts():
            return
        time.sleep(max(start + plan.seconds - time.time(), 0))
        wait_until(lambda: any(note["finished"] and not note["outbox_files"] for note in watch.status()), 2)
        if self.name == plan.tap_hosts[-1]:
            lines = (json.loads(line) for line in (self.data / "history.jsonl").open() if '"pushed"' in line)
            (self.out / "watermarks.json").write_text(json.dumps([[line["to_us"], line["wall_us"]] for line in lines]))
        if self.name in plan.tap_hosts:
            self.note_batches()
        if self.name in plan.readers():
            self.read_back()
            request(f"{self.filer}/read/{self.name}", b"yes", "PUT")
        if self.name == plan.readers()[0]:
            for reader in plan.readers():
                request(f"{self.filer}/read/{reader}")
            self.verify(start)

    def note_batches(self) -> None:
        """Keeps when each tap sealed each batch, and when the late one had its answers."""
        with (self.out / "batches.jsonl").open("w") as file:
            for history in self.data.glob("*.jsonl"):
                wanted = ('"pushed"', '"answer"') if history.name == "history.jsonl" else ('"pushed"',)
                for line in (line for line in history.open() if any(event in line for event in wanted)):
                    note = {key: value for key, value in json.loads(line).items() if key != "slices"}
                    file.write(json.dumps(note) + "\n")

    def start_sink(self) -> None:
        """Each machine is a data centre to SeaweedFS, so that its gateway writes to its own disk."""
        first, own = self.plan.address(self.plan.watcher), f"-dataCenter={self.name}"
        master, filer = f"{first}:{settings.MASTER_PORT}", f"{first}:{settings.FILER_PORT}"
        bind = f"-ip.bind={self.plan.listen_address(self.name)}"
        weed, address = ["weed", "-logtostderr"], [f"-ip={self.plan.address(self.name)}", bind]
        credentials = [{"accessKey": settings.ACCESS_KEY, "secretKey": settings.SECRET_KEY}]
        writer = {"name": "run", "credentials": credentials, "actions": ["Admin"]}
        reader = {"name": "anonymous", "actions": ["Read", "List"]}
        (self.data / "s3.json").write_text(json.dumps({"identities": [writer, reader]}))
        if self.name == self.plan.watcher:
            os.environ["WEED_MASTER_VOLUME_GROWTH_COPY_1"] = "4"
            options = [
                f"-port={settings.MASTER_PORT}",
                "-mdir=.",
                "-peers=none",
                "-telemetry=false",
            ]
            self.spawn("master", *weed, "master", *address, *options)
            options = [
                f"-port={settings.FILER_PORT}",
                f"-master={master}",
                "-localSocket=filer.sock",
            ]
            self.spawn("filer", *weed, "filer", *address, *options, own)
        options = [
            f"-port={settings.VOLUME_PORT}",
            f"-master={master}",
            "-dir=.",
            "-max=100",
            "-minFreeSpace=0",
        ]
        self.spawn("volume", *weed, "volume", *address, *options, own)
        options = [
            f"-port={settings.S3_PORT}",
            f"-filer={filer}",
            "-config=s3.json",
            "-localSocket=s3.sock",
        ]
        self.spawn("s3", *weed, "s3", bind, *options, "-port.iceberg=0", own)
        if self.name == self.plan.watcher:
            # Each of the filer's folders under `buckets` is a bucket.
            request(f"{self.filer}/buckets/{BUCKET}/", method="POST")
        # Without volumes of its own, a gateway would write to those of the first machine.
        # The master makes them one at a time, and goes on with a request that has been given up.
        grow = f"http://{master}/vol/grow?count=2&collection={BUCKET}&dataCenter={self.name}"
        request(grow)

    def start_taps(self, start: int) -> None:
        taps = self.plan.taps_of(self.name)
        agent = [
            "crosstap",
            "tap",
            "--live",
            "--spool=spool",
            "--generate",
            self.plan.traffic(start),
        ]
        if taps[-1] == self.plan.taps - 1:
            late = self.plan.tap_name(taps.pop())
            self.spawn(
                "late-tap",
                *agent,
                "--name",
                late,
                "--lag",
                self.plan.lag,
                "--history=history.jsonl",
            )
        if taps:
            self.spawn("taps", *agent, "--name", ",".join(map(self.plan.tap_name, taps)), "--history=others.jsonl")

    def read_back(self) -> None:
        """Sums up the files on this machine's disk, and puts their sampled records in the sink."""
        endpoint, part = self.plan.endpoint(self.name), self.data / "part"

        def writer(key: str) -> str:
            return max((host for host in self.plan.node_hosts() if Path(key).name.startswith(f"{host}-")), key=len)

        keys = watch.record_files(endpoint, "run/connections/")
        own = [key for key in keys if self.plan.gateway(writer(key)) == self.name]

        def download(key: str) -> None:
            path = part / key.removeprefix("run/")
            path.parent.mkdir(parents=True, exist_ok=True)
            urllib.request.urlretrieve(f"{endpoint}/{BUCKET}/{key}", path)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(download, own))
        with (self.out / "files.json").open("w") as file:
            query = FILES_QUERY.format(part / "connections" / "**")
            subprocess.run(["duckdb", "-json", "-c", query], stdout=file, check=True)
        subprocess.run(["crosstap", "verify", part, f"--sample={self.plan.sample}", "--extract", SAMPLE], check=True)

    def verify(self, start: int) -> None:
        sample = f"--sample={self.plan.sample}"
        with (self.out / "verify.log").open("w") as file:
            command = [
                "crosstap",
                "verify",
                SAMPLE,
                sample,
                "--profile",
                self.plan.traffic(start),
                *(["--gaps"] if self.plan.cuts_taps else []),
            ]
            code = subprocess.run(command, stdout=file, stderr=file, check=False).returncode
            file.write(f"exit status {code}\n")
        sys.exit(code)


def wait_until(is_done: Callable[[], bool], pause_s: float) -> None:
    """An error counts as a no, until the patience has run out."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, ValueError, subprocess.SubprocessError):
            if is_done():
                return
        time.sleep(pause_s)
    if not is_done():
        raise TimeoutError(f"waited for {PATIENCE_S} s")


def request(url: str, body: bytes | None = None, method: str = "GET") -> None:
    """Repeats it until it succeeds."""
    asked = urllib.request.Request(url, body, method=method)
    wait_until(lambda: urllib.request.urlopen(asked, timeout=PATIENCE_S).read() is not None, 0.5)


def init(plan: Plan, folder: Path) -> None:
    nodes = ",".join(f"{host}={plan.address(host)}:{settings.NODE_PORT}@{site}" for host, site in plan.nodes)
    taps = ",".join(f"{plan.tap_name(tap)}@{plan.tap_site(tap)}" for tap in range(plan.taps))
    subprocess.run(
        ["crosstap", "init", folder, "--sink", SINK, "--node", nodes, "--tap", taps],
        check=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "folder",
        type=Path,
        help="holds plan.json, and after `init` the cluster's files",
    )
    parser.add_argument("step", choices=["init", "run", "finish"])
    parser.add_argument("--host", help="this machine's name in the plan")
    parser.add_argument("--start", type=int, help="when the traffic begins, in seconds since 1970")
    parser.add_argument("--data", type=Path, default=Path("data"), help="for the programs' own files")
    parser.add_argument("--out", type=Path, default=Path("out"), help="for logs and notes")
    args = parser.parse_args()
    plan = Plan.load(args.folder / "plan.json")
    if args.step == "init":
        return init(plan, args.folder)
    if args.host is None or args.start is None:
        parser.error("run and finish need --host and --start")
    os.environ["CROSSTAP_CONFIG"] = str(args.folder.absolute() / "crosstap.toml")
    host = Host(plan, args.host, args.data.absolute(), args.out.absolute())
    if args.step == "run":
        host.run(args.start)
    else:
        host.finish(args.start)


if __name__ == "__main__":
    main()
