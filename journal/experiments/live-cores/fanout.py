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
ATTACH_FILTER, EVERY_PROTOCOL, TPACKET_V3, SPILL, BLOCK = 26, 3, 2, 0x1000, 65536
MODES = {"cpu": 2 | SPILL, "hash": SPILL, "random": 4 | SPILL, "one by one": 3}
KEEP_134_BYTES = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 134))


def fill(mode: int, senders: int, blocks: int, frames: int) -> str:
    rings = [socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in range(4)]
    for ring in rings:
        program = struct.pack("HP", 1, ctypes.addressof(KEEP_134_BYTES))
        ring.setsockopt(socket.SOL_SOCKET, ATTACH_FILTER, program)
        ring.setsockopt(SOL_PACKET, VERSION, TPACKET_V3)
        sizes = struct.pack("7I", BLOCK, blocks, BLOCK, blocks, 30, 0, 0)
        ring.setsockopt(SOL_PACKET, RX_RING, sizes)
        ring.bind(("near", EVERY_PROTOCOL))
        ring.setsockopt(SOL_PACKET, FANOUT, mode << 16 | 1)
    send = [sys.argv[1], "far", sys.argv[2], str(frames), str(senders), "plain"]
    rate = subprocess.check_output(send, text=True).split()[-1]
    drops = 0
    for ring in rings:
        drops += struct.unpack("3I", ring.getsockopt(SOL_PACKET, STATISTICS, 12))[1]
        ring.close()
    return f"{rate} M/s, {drops} lost"


subprocess.check_call(
    "ip link add name near mtu 2000 type veth peer name far mtu 2000"
    " && ip link set near up && ip link set far up",
    shell=True,
)
for senders, frames in [
    (1, 800_000),
    (4, 800_000),
    (8, 800_000),
    (8, 896_000),
    (8, 1_152_000),
]:
    for _ in range(3):
        results = {
            name: fill(mode, senders, 1024, frames) for name, mode in MODES.items()
        }
        print(senders, frames, results, flush=True)
