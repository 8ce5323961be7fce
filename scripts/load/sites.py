"""A network namespace for each site on one machine, with a link to the caller's own that can be narrowed or cut."""

import json
import subprocess

# The caller's namespace routes between the sites, and has the sink.
HUB_ADDRESS = "10.0.0.1"


def run(command: str) -> str:
    return subprocess.check_output(command.split(), text=True)


def address(number: int, host: int) -> str:
    """Of a host in the site with this number, both counted from 1."""
    return f"10.{number}.{1 + host // 250}.{1 + host % 250}"


def make_hub() -> None:
    """The caller must have network and mount namespaces of its own."""
    run("mount -t tmpfs sites /run")
    run("ip link set lo up")
    run(f"ip address add {HUB_ADDRESS} dev lo")
    run("sysctl -qw net.ipv4.ip_forward=1")


class Site:
    def __init__(self, name: str, number: int, addresses: list[str]) -> None:
        self.name = name
        # The options of `ip` and `tc` for each end of the link, and its device.
        self.ends = [("", name), (f"-n {name}", "hub")]
        run(f"ip netns add {name}")
        run(f"ip link add {name} up type veth peer name hub netns {name}")
        run(f"ip address add 10.{number}.0.1/16 dev {name}")
        for own in addresses:
            run(f"ip -n {name} address add {own}/16 dev hub")
        for step in ["link set lo up", "link set hub up", f"route add default via 10.{number}.0.1"]:
            run(f"ip -n {name} {step}")

    def sent_bytes(self) -> list[int]:
        """Into the site and out of it, so far."""
        links = (json.loads(run(f"ip {where} -s -j link show {device}"))[0] for where, device in self.ends)
        return [link["stats64"]["tx"]["bytes"] for link in links]

    def narrow(self, bytes_per_s: list[float]) -> None:
        for (where, device), rate in zip(self.ends, bytes_per_s):
            run(f"tc {where} qdisc add dev {device} root tbf rate {rate:.0f}bps burst 128kb latency 50ms")

    def cut(self) -> None:
        """Packets vanish, so no sender gets an error."""
        run(f"nft add table ip {self.name}")
        for hook, device in [("prerouting", "iifname"), ("postrouting", "oifname")]:
            run(f"nft add chain ip {self.name} {hook} {{ type filter hook {hook} priority 0 ; }}")
            run(f"nft add rule ip {self.name} {hook} {device} {self.name} drop")

    def mend(self) -> None:
        run(f"nft delete table ip {self.name}")
