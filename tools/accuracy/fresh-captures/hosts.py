"""Network namespaces whose only link is a TUN device."""

import ctypes
import fcntl
import os
import socket
import struct
import subprocess
from pathlib import Path

CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
LIBC = ctypes.CDLL(None, use_errno=True)


def check(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


class Host:
    """The namespace has no name, so it ends with this process."""

    def __init__(self, v4: list[str], v6: list[str], sysctls: dict[str, int]) -> None:
        self.v4, self.v6 = v4, v6
        check(LIBC.unshare(CLONE_NEWNET))
        self.namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.tun, TUNSETIFF, struct.pack("16sH22x", b"tun0", IFF_TUN | IFF_NO_PI))
        commands = ["link set lo up", "link set tun0 up txqueuelen 20000"]
        commands += [f"addr add {address} dev tun0" for address in v4]
        commands += [f"addr add {address} dev tun0 nodad" for address in v6]
        commands += ["route add 0.0.0.0/0 dev tun0", "route add ::/0 dev tun0"]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        self.configure(sysctls)

    def enter(self) -> None:
        check(LIBC.setns(self.namespace, CLONE_NEWNET))

    def configure(self, sysctls: dict[str, int]) -> None:
        self.enter()
        for name, value in sysctls.items():
            Path("/proc/sys/net", name).write_text(str(value))

    def translate(self) -> None:
        """Hides all addresses behind the first of each family, with four ports."""
        self.enter()
        rules = f"""table inet nat {{
            chain out {{
                type nat hook postrouting priority srcnat
                meta l4proto tcp snat ip to {self.v4[0]}:20000-20003
                meta l4proto tcp snat ip6 to [{self.v6[0]}]:20000-20003
            }}
        }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        self.configure({f"netfilter/nf_conntrack_tcp_timeout_{state}": 1 for state in ("time_wait", "close")})

    def open_socket(self, family: socket.AddressFamily) -> socket.socket:
        self.enter()
        opened = socket.socket(family)
        opened.setblocking(False)
        return opened
