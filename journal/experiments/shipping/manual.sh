#!/bin/bash
# Runs the manual's commands for S3, Kafka and ClickHouse, taken from its pages word for word.
#
#     unshare --mount --net --pid --fork --mount-proc manual.sh EMPTY_FOLDER
#
# The namespace has only loopback, where the manual's hosts and ports are served. PATH needs crosstap, weed, duckdb, jq,
# and a python3 with chdb and confluent-kafka.
[ $$ = 1 ] || { echo "run it under unshare"; exit 2; }
repo=$(realpath "$(dirname "$0")/../../.."); servers=$repo/crates/cli/tests/cluster/shipping
cd "$1" || exit; ln -s "$repo/queries" queries
ip link set lo up; for site in 1 2 3; do ip address add 10.0.$site.1/32 dev lo; done
echo '127.0.0.1 localhost db.example k1.example k2.example' > hosts; mount --bind hosts /etc/hosts
unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY
export AWS_ACCESS_KEY_ID=dummy AWS_SECRET_ACCESS_KEY=dummy AWS_ENDPOINT=http://127.0.0.1:8333

# Prints the command of a page that holds the text.
written() { sed -z 's/\\\n *//g' "$repo/docs/$1" | grep -F -m1 -- "$2" | sed 's/^ *//'; }
run() { echo "\$ $1"; bash -o pipefail -c "$1" > out 2> err; echo "  status $?, $(wc -l < out) lines"; tail -qn2 out err | cut -c1-200 | sed 's/^/  /'; }
# For a command that keeps running: ends it once the check holds.
follow() {
    echo "\$ $1"; $1 > out 2> err & local pid=$!
    for _ in $(seq 60); do eval "$2" && break; sleep 1; done
    eval "$2" && echo "  holds: $2"; kill $pid; wait $pid; echo "  status $?"; tail -n2 err | cut -c1-200
}
sql() { curl -s db.example:8123 --data-binary "$1"; }

echo '{"identities": [{"name": "t", "credentials": [{"accessKey": "dummy", "secretKey": "dummy"}], "actions": ["Admin"]},
    {"name": "anonymous", "actions": ["Read", "List"]}]}' > s3.json
mkdir weed table
WEED_MASTER_VOLUME_GROWTH_COPY_1=1 weed -logtostderr server -dir=weed -s3 -s3.config=s3.json -ip=127.0.0.1 -master.telemetry=false \
    -volume.max=100 -volume.minFreeSpace=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock 2> weed.log &
python3 "$servers/clickhouse_front.py" "$PWD/table" 8123 > /dev/null &
sleep infinity | python3 "$servers/kafka_mock.py" > brokers &
sleep 30
for bucket in records bucket; do curl -s -X POST 127.0.0.1:8888/buckets/$bucket/ > /dev/null; done
# The mock chooses its ports, so 9092 is forwarded to one.
python3 - "$(cut -d, -f1 brokers)" <<'PYTHON' &
import asyncio, sys
async def pipe(reader, writer):
    while data := await reader.read(1 << 16):
        writer.write(data)
    writer.close()
async def forward(reader, writer):
    far_reader, far_writer = await asyncio.open_connection(*sys.argv[1].split(":"))
    await asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer), return_exceptions=True)
async def main():
    await (await asyncio.start_server(forward, "127.0.0.1", 9092)).serve_forever()
asyncio.run(main())
PYTHON

# 200 connections of the last minutes between the manual's addresses, each direction at its own tap.
python3 - <<'PYTHON'
import ipaddress, struct, time
taps = [open(f"edge-{tap}.pcap", "wb") for tap in (1, 2)]
for tap in taps:
    tap.write(struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
for n in range(200):
    ends = [("100.64.1.7", "198.51.100.7"), ("2001:db8:5::7", "2001:db8::1")][n % 2]
    ends = list(zip((ipaddress.ip_address(end).packed for end in ends), (40000 + n, 443)))
    packets = [(0, 0, 0, 2, 0), (1, 0, 1, 18, 0), (0, 1, 1, 24, 99), (1, 1, 100, 17, 0), (0, 100, 2, 17, 0), (1, 2, 101, 16, 0)]
    for step, (side, seq, ack, flags, size) in enumerate(packets):
        (source, sport), (target, dport) = ends[side], ends[1 - side]
        tcp = struct.pack(">HHIIBBHI", sport, dport, 7 + seq, ack and 7 + ack, 80, flags, 999, 0) + bytes(size)
        ip = struct.pack(">HIHBB", 0x86DD, 6 << 28, len(tcp), 6, 64) if n % 2 else struct.pack(">HHHHHBBH", 0x800, 0x4500, 20 + len(tcp), step, 0, 64, 6, 0)
        frame = bytes(12) + ip + source + target + tcp
        taps[side].write(struct.pack("<IIII", int(time.time()) - 300 + n, step * 9000, len(frame), len(frame)) + frame)
PYTHON
for sink in records s3://bucket/prefix; do run "crosstap analyze edge-1.pcap edge-2.pcap --complete --out $sink"; done

echo "== S3"
run "$(written deployment.md 'crosstap init cluster --sink s3')"
# The report below asks for this site.
sed -i '/edge-2/,+1 s/"west"/"oslo"/' cluster/crosstap.toml
for node in n1 n2 n3; do crosstap node --config cluster --name $node --workers 1 --memory 1GiB 2> $node.log & done
sleep 10
run 'crosstap admin found --config cluster'
crosstap tap --config cluster --name edge-2 --read edge-2.pcap --complete 2> tap.log &
run 'timeout 90 crosstap tap --config cluster --name edge-1 --read edge-1.pcap --complete'
sleep 10
run 'crosstap status --config cluster'
run 'crosstap records s3://records/crosstap --format jsonl'
run "$(written reports.md 'report loss s3://')"
run "$(written look-ups.md 'records s3://')"
run "$(written look-ups.md 'records records')"
sed -i 's|s3://records/crosstap|s3://records/moved|' cluster/crosstap.toml
run 'CROSSTAP_CONFIG=cluster crosstap admin move-sink'

echo "== ClickHouse"
follow "$(written shipping.md '--keep 7d')" '[ "$(sql "SELECT count() FROM flows.records")" = 200 ]'
run "$(written shipping.md 'records clickhouse://db.example/flows')"
sql "SELECT count() FROM flows.records WHERE server_ip = toIPv6('198.51.100.7')"
run "$(written shipping.md 'openssl rand')"
follow "$(written shipping.md '--to clickhouse://db.example --pseudonym-key')" '[ "$(sql "SELECT count() FROM records")" = 200 ]'
run "$(written shipping.md 'records clickhouse://db.example --pseudonym-key')"
run 'crosstap ship s3://records/crosstap --to clickhouse://db.example/flows/from_s3 --once'
follow 'crosstap console records --listen 127.0.0.1:0 --search clickhouse://db.example/flows' \
    '[ "$(curl -s "$(grep -oh "http://.*" out err)api/records?address=198.51.100.7" | jq ".rows | length")" = 100 ]'
python3 - <<'PYTHON'
import glob, os
from chdb.session import Session
views = open("queries/clickhouse/views.sql").read()
for source in (f"file('{os.getcwd()}/records/**/*.parquet')", "s3('http://127.0.0.1:8333/records/crosstap/**/*.parquet')"):
    with Session() as engine:
        engine.query(f"CREATE VIEW records AS SELECT * FROM {source}")
        engine.query(views)
        queries = sorted(set(glob.glob("queries/clickhouse/*")) - {"queries/clickhouse/views.sql"})
        print(source, engine.query("SELECT count() FROM connections"), [len(engine.query(open(query).read())) for query in queries])
PYTHON

echo "== Kafka and standard output"
messages() {
    python3 -c 'import confluent_kafka as kafka
consumer = kafka.Consumer({"bootstrap.servers": "k1.example", "group.id": "x"})
partitions = consumer.list_topics().topics.get("tcp-records")
consumer.assign([kafka.TopicPartition("tcp-records", n, 0) for n in (partitions.partitions if partitions else [])])
print(len({message.key() for message in consumer.consume(1000, 3)}))'
}
follow "$(written shipping.md '--to kafka://')" '[ "$(messages)" = 200 ]'
run "$(written shipping.md '--to - --once')"
