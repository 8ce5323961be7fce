"""Which machine does what in a run, as read from a JSON file."""

import json
from dataclasses import dataclass, field
from pathlib import Path

NODE_PORT = 7400
MASTER_PORT, VOLUME_PORT, FILER_PORT, S3_PORT = 3333, 3080, 3888, 3833
BUCKET = "records"
# The sink lives for one run, on the test's own network.
ACCESS_KEY, SECRET_KEY = "load-test-key", "load-test-secret"
PROFILE_SITES = 7


@dataclass(frozen=True)
class Plan:
    # The traffic, without `taps`, `duration` and `start`.
    profile: str
    taps: int
    seconds: int
    # The host and the site of each node.
    nodes: list[tuple[str, str]]
    # Each entry takes an equal run of the taps, so list them site by site. A quick machine may stand more often.
    tap_hosts: list[str]
    # Runs the sink's master and filer, and watches the run.
    watcher: str
    # Each has a gateway and a disk of the sink, and takes the files of an equal run of the nodes, so list them site by
    # site too. They may be tap machines, whose links in are idle.
    sink_hosts: list[str]
    node_options: list[str]
    # How late the last tap is.
    lag: str = "3s"
    # One key in this many is held against the generator's truth.
    sample: int = 1000
    # Whether a fault cuts taps off. Partial records may then fall short of the truth.
    cuts_taps: bool = False
    # The second of the run in which they can be heard again, if they can.
    cut_ends_at: int | None = None
    # The tap machines that are cut off until the feeds have ended. Their agents then learn what had been counted.
    lost_tap_hosts: list[str] = field(default_factory=list)
    # Whether a deadline runs from the sealing of a batch also while a lost tap is waited for.
    strict_clock: bool = False
    # The address of each host that has none under its name. It listens only there.
    addresses: dict[str, str] = field(default_factory=dict)

    @staticmethod
    def load(path: Path) -> "Plan":
        return Plan(**json.loads(path.read_text()))

    def traffic(self, start: int) -> str:
        return f"{self.profile},taps={self.taps},duration={self.seconds}s,start={start}"

    def address(self, host: str) -> str:
        return self.addresses.get(host, host)

    def listen_address(self, host: str) -> str:
        return self.addresses.get(host, "0.0.0.0")

    def node_hosts(self) -> list[str]:
        return [host for host, _ in self.nodes]

    def tap_site(self, tap: int) -> str:
        return f"dc{tap * min(PROFILE_SITES, self.taps) // self.taps + 1}"

    def tap_name(self, tap: int) -> str:
        """As the generator names it."""
        return f"{self.tap_site(tap)}-tap{tap + 1:0{len(str(self.taps))}}"

    def taps_of(self, host: str) -> list[int]:
        return [tap for tap in range(self.taps) if self.tap_hosts[tap * len(self.tap_hosts) // self.taps] == host]

    def tap_machines(self) -> list[str]:
        return list(dict.fromkeys(self.tap_hosts))

    def gateway(self, host: str) -> str:
        """The machine through which `host` reaches the sink."""
        nodes = self.node_hosts()
        if host in nodes:
            return self.sink_hosts[nodes.index(host) * len(self.sink_hosts) // len(nodes)]
        return host if host in self.sink_hosts else self.watcher

    def readers(self) -> list[str]:
        """The sink machines that hold records."""
        return list(dict.fromkeys(map(self.gateway, self.node_hosts())))

    def endpoint(self, host: str) -> str:
        return f"http://{self.address(self.gateway(host))}:{S3_PORT}"

    def sink_settings(self, host: str) -> dict[str, str]:
        return {
            "AWS_ENDPOINT": self.endpoint(host),
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        }
