"""Stands before a mock broker, to give it what the mock lacks: a quota, TLS and IPv6."""

import re
import socket
import ssl
import threading
from typing import BinaryIO

PRODUCE = 0
FIRST_VERSION_WITH_TAGS = 9
# A batch has no producer, epoch or sequence. Its count and a zstd frame follow those.
BATCH = re.compile(rb"\xff{14}(....)\x28\xb5\x2f\xfd", re.DOTALL)


def frame(stream: BinaryIO) -> bytes:
    size = stream.read(4)
    return size + stream.read(int.from_bytes(size))


def throttled(request: bytes, answer: bytes) -> bytes:
    """Makes the answer to a Produce request ask for a pause of 1 ms."""
    if int.from_bytes(request[4:6]) != PRODUCE:
        return answer
    end = len(answer) - (int.from_bytes(request[6:8]) >= FIRST_VERSION_WITH_TAGS)
    return answer[: end - 4] + (1).to_bytes(4) + answer[end:]


def relay(client: socket.socket, port: int, tls: ssl.SSLContext | None) -> None:
    if tls:
        client = tls.wrap_socket(client, server_side=True)
    with client, socket.create_connection(("127.0.0.1", port)) as broker:
        requests, answers = client.makefile("rb"), broker.makefile("rb")
        while request := frame(requests):
            for count in BATCH.findall(request):
                print(f"batch of {int.from_bytes(count)}", flush=True)
            broker.sendall(request)
            answer = frame(answers)
            client.sendall(answer if tls else throttled(request, answer))


def start(broker_port: int, pem: str | None) -> tuple[str, int]:
    """Returns its address. With a key and certificate, which clients must have too, it speaks TLS on IPv6.
    Without, it throttles."""
    host, family, tls = "127.0.0.1", socket.AF_INET, None
    if pem:
        host, family = "::1", socket.AF_INET6
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(pem)
        tls.load_verify_locations(pem)
        tls.verify_mode = ssl.CERT_REQUIRED
    listener = socket.create_server((host, 0), family=family)

    def accept() -> None:
        while True:
            arguments = (listener.accept()[0], broker_port, tls)
            threading.Thread(target=relay, args=arguments, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return host, listener.getsockname()[1]
