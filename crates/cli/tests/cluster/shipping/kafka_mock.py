"""Runs librdkafka's mock cluster, and reads its topics `records` and `records.late-gaps` with librdkafka's consumer.

    kafka_mock.py [FILE]

It prints the brokers' addresses, and appends each message to the file as its key, a tab and its value.
The lines `down N` and `up N` on standard input stop and start a broker, or all for -1. The mock has
its log only in memory, so that stands for killing one: its connections drop, and it refuses new ones.
PARTITIONS gives their number. With PROXY, which is empty or names a PEM file, there is one broker behind `kafka_proxy`.
"""

import ctypes
import os
import sys
import threading
from pathlib import Path

import confluent_kafka
import kafka_proxy

PROXY = os.environ.get("PROXY")
BROKERS = 3 if PROXY is None else 1
PARTITIONS = int(os.environ.get("PARTITIONS", "12"))


def consume(brokers: str, path: str) -> None:
    files = ["ssl.ca.location", "ssl.key.location", "ssl.certificate.location"]
    tls = {"security.protocol": "ssl"} | dict.fromkeys(files, PROXY) if PROXY else {}
    settings = tls | {
        "bootstrap.servers": brokers,
        "group.id": "test",
        "enable.auto.commit": False,
        "check.crcs": True,
        "fetch.wait.max.ms": 20,
        "reconnect.backoff.max.ms": 100,
        "log_level": 0,
    }
    consumer = confluent_kafka.Consumer(settings)
    consumer.assign(
        [confluent_kafka.TopicPartition("records", n, 0) for n in range(PARTITIONS)]
        + [confluent_kafka.TopicPartition("records.late-gaps", 0, 0)]
    )
    with open(path, "ab") as file:
        while True:
            for message in consumer.consume(1000, 0.05):
                if not message.error():
                    file.write(message.key() + b"\t" + message.value() + b"\n")
            file.flush()


def main() -> None:
    libraries = Path(confluent_kafka.__file__).parent.with_suffix(".libs")
    library = ctypes.CDLL(str(next(libraries.glob("librdkafka*"))))
    library.rd_kafka_new.restype = ctypes.c_void_p
    library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
    library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
    owner = ctypes.c_void_p(library.rd_kafka_new(0, None, None, 0))
    cluster = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(owner, BROKERS))
    library.rd_kafka_mock_topic_create(cluster, b"records", PARTITIONS, BROKERS)
    library.rd_kafka_mock_topic_create(cluster, b"records.late-gaps", 1, BROKERS)
    brokers = library.rd_kafka_mock_cluster_bootstraps(cluster).decode()
    if PROXY is not None:
        host, port = kafka_proxy.start(int(brokers.split(":")[1]), PROXY)
        library.rd_kafka_mock_broker_set_host_port(cluster, 1, host.encode(), port)
        brokers = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
    for path in sys.argv[1:]:
        threading.Thread(target=consume, args=(brokers, path), daemon=True).start()
    print(brokers, flush=True)
    for line in sys.stdin:
        state, broker = line.split()
        getattr(library, f"rd_kafka_mock_broker_set_{state}")(cluster, int(broker))
    # An orderly exit would wait for the consumer.
    os._exit(0)


if __name__ == "__main__":
    main()
