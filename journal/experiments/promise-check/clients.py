"""Readers and shippers that work on a sink during a run. Each record that they give is kept as one line's digest."""

import hashlib
import json
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from rig import Process, Rig

MOCKS = Path(__file__).resolve().parents[3] / "crates/cli/tests/cluster/shipping"
CLICKHOUSE_PORT = 8123
REPORTS = ["asymmetry", "loss", "rtt", "handshakes", "links", "taps"]


def keep_digests(lines: Iterable[bytes], path: Path) -> None:
    with path.open("a", buffering=1) as file:
        for line in lines:
            if line.endswith(b"\n"):  # A kill can cut the last one short.
                file.write(hashlib.blake2b(line, digest_size=12).hexdigest() + "\n")


def keep_output(process: Process, path: Path) -> threading.Thread:
    reader = threading.Thread(target=keep_digests, args=(process.stdout, path), daemon=True)
    reader.start()
    return reader


def keep_records(rig: Rig, source: object, name: str) -> None:
    process = rig.spawn("records", "records", source, "--format=jsonl", stdout=subprocess.PIPE)
    keep_output(process, rig.folder / name).join()
    rig.require(process.wait() == 0, f"`records {source}` failed")


class Readers:
    """A look-up must hold all that the one before it held, and nothing twice."""

    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        self.address = ""
        self.found: Counter[str] = Counter()
        rig.repeat(self.read, 8)

    def read(self) -> None:
        rig = self.rig
        if time.time() < rig.start_s + 30:
            return
        self.address = self.address or json.loads(self.ask("records", rig.sink, "--limit=1")[0])["server_ip"]
        self.ask("report", rig.random.choice(REPORTS), rig.sink)
        found = Counter(self.ask("records", rig.sink, "--address", self.address))
        rig.require(found >= self.found and set(found.values()) == {1}, "a look-up lost or doubled a record")
        self.found = found

    def ask(self, *words: object) -> list[str]:
        answer = self.rig.call(*words, "--format=jsonl")
        self.rig.require(answer.returncode == 0, f"{words} exited with {answer.returncode}: {answer.stderr}")
        self.rig.count("reader")
        return answer.stdout.splitlines()


class Shipper:
    """Ships to `target`, and is killed about every `life_s` seconds if that is given."""

    def __init__(self, rig: Rig, name: str, target: str = "-", life_s: float = 0) -> None:
        self.rig, self.name, self.target = rig, name, target
        self.start()
        if life_s:
            rig.repeat(self.restart, life_s)

    def start(self, *options: str) -> None:
        words = ["ship", self.rig.sink, "--to", self.target, "--name", self.name, *options]
        self.process = self.rig.spawn(f"ship-{self.name}", *words, stdout=subprocess.PIPE)
        self.reader = keep_output(self.process, self.rig.folder / "shipped" / self.name)

    def restart(self) -> None:
        self.rig.require(self.process.poll() is None, f"the shipper {self.name} exited")
        self.process.kill()
        self.process.wait()
        self.reader.join()
        self.rig.count(f"shipper {self.name} killed")
        self.start()

    def finish(self) -> None:
        self.process.terminate()
        self.process.wait()
        self.reader.join()
        self.start("--once")
        self.rig.require(self.process.wait(120) == 0, f"the last run of the shipper {self.name} failed")
        self.reader.join()


class ClickHouse:
    """The engine behind the tests' HTTP front. It and its shipper are killed again and again."""

    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        (rig.folder / "clickhouse").mkdir()
        self.start()
        self.shipper = Shipper(rig, "clickhouse-once", f"clickhouse://127.0.0.1:{CLICKHOUSE_PORT}", 3)
        rig.repeat(self.restart, 20)

    def start(self) -> None:
        words = [MOCKS / "clickhouse_front.py", self.rig.folder / "clickhouse", CLICKHOUSE_PORT]
        with (self.rig.folder / "logs/clickhouse.log").open("ab") as log:
            self.engine = subprocess.Popen([sys.executable, *map(str, words)], stdout=log, stderr=log)

    def restart(self) -> None:
        self.engine.kill()
        self.engine.wait()
        self.rig.count("engine killed")
        self.start()

    def finish(self) -> None:
        self.shipper.finish()
        keep_records(self.rig, self.shipper.target, f"shipped/{self.shipper.name}")


class Kafka:
    """librdkafka's mock, whose brokers go down while its shipper is killed again and again."""

    def __init__(self, rig: Rig) -> None:
        self.rig, self.topic = rig, rig.folder / "topic"
        command = [sys.executable, str(MOCKS / "kafka_mock.py"), str(self.topic)]
        self.mock = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert self.mock.stdout
        self.shipper = Shipper(rig, "kafka", f"kafka://{self.mock.stdout.readline().strip()}/records", 3)
        rig.repeat(self.outage, 15)

    def outage(self) -> None:
        broker = self.rig.random.choice([-1, 1, 2, 3])
        print(f"down {broker}", file=self.mock.stdin, flush=True)
        time.sleep(self.rig.random.uniform(1, 5))
        print(f"up {broker}", file=self.mock.stdin, flush=True)
        self.rig.count("broker outage")

    def finish(self) -> None:
        self.shipper.finish()
        time.sleep(5)  # For the mock's consumer.
        with self.topic.open("rb") as topic:
            keep_digests((line.partition(b"\t")[2] for line in topic), self.rig.folder / "shipped/kafka")
        self.topic.unlink()
