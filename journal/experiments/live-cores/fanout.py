"""Compares the kernel's ways to spread frames over four rings that nobody reads.

Usage: unshare -n python3 fanout.py SEND PCAP
It prints how fast the senders got frames into the rings, and how many frames were lost in rings that had room.
"""

import ctypes
import socket
import struct
import subprocess
import sys

SOL_PACKET, RX_RING, STATISTICS, VERSION, FANOUT = 263, 5, 6, 10, 18
ATTACH_FILTER, EVERY_PROTOCOL, SPILL, BLOCK = 26, 3, 0x1000, 65536
V2, V3 = 1, 2
# Each has the fanout, the number of rings and their version.
MODES = {
    "cpu": (2 | SPILL, 4, V3),
    "hash": (SPILL, 4, V3),
    "random": (4 | SPILL, 4, V3),
    "one by one": (3, 4, V3),
    "version 2": (2 | SPILL, 4, V2),
    "one ring": (2, 1, V3),
    "random, no spill": (4, 4, V3),
    "in turn, no spill": (1, 4, V3),
}
KEEP_134_BYTES = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 134))


def fill(mode: int, count: int, version: int, senders: int, frames: int) -> str:
    blocks, slot = 4096 // count, BLOCK if version == V3 else 208
    rings = [socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in range(count)]
    for ring in rings:
        program = struct.pack("HP", 1, ctypes.addressof(KEEP_134_BYTES))
        ring.setsockopt(socket.SOL_SOCKET, ATTACH_FILTER, program)
        ring.setsockopt(SOL_PACKET, VERSION, version)
        sizes = struct.pack("7I", BLOCK, blocks, slot, BLOCK // slot * blocks, 30, 0, 0)
        ring.setsockopt(SOL_PACKET, RX_RING, sizes)
        ring.bind(("near", EVERY_PROTOCOL))
        ring.setsockopt(SOL_PACKET, FANOUT, mode << 16 | 1)
    send = [sys.argv[1], "far", sys.argv[2], str(frames), str(senders), "plain"]
    rate = subprocess.check_output(send, text=True).split()[-1]
    drops = 0
    for ring in rings:
        drops += struct.unpack_from("2I", ring.getsockopt(SOL_PACKET, STATISTICS, 12))[
            1
        ]
        ring.close()
    return f"{rate} M/s, {drops} lost"


subprocess.check_call(
    "ip link add name near mtu 2000 type veth peer name far mtu 2000"
    " && ip link set near up && ip link set far up",
    shell=True,
)
for senders, frames in [
    (1, 800_000),
    (4, 1_152_000),
]:
    for _ in range(3):
        results = {name: fill(*mode, senders, frames) for name, mode in MODES.items()}
        print(senders, frames, results, flush=True)
