#!/bin/bash
# Times a live tap on one core and on four: behind the interface, and on a veth pair. It takes about
# six minutes, and needs root, gcc, 8 GiB of memory and twelve idle cores.
#   cargo build --release -p crosstap --bin crosstap -p crosstap-agent --example crew_speed
#   journal/experiments/live-cores/all.sh [AGENT'S CORES] [SENDERS' CORES]
set -eu
four=${1:-0,2,4,6} senders=${2:-8-$(($(nproc) - 1))} here=$(dirname "$0") built=${BUILT:-target/release}
one=${four%%,*} work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
gcc -O2 -pthread -o "$work/send" "$here/send.c"
for named in mix=carrier,pps=6250k syns=lone-syns,pps=4M elephant=elephant,pps=10k; do
    name=${named%%=*} profile=${named#*=},taps=1,duration=2s
    "$built/crosstap" gen "$profile" --out "$work/$name" >/dev/null 2>&1
    for cores in $one $four; do
        echo "behind, $name, $cores: $(taskset -c "$cores" "$built/examples/crew_speed" "$profile")"
    done
done
for run in mix:plain:5 mix:plain:5 mix:plain:5 syns:plain:5 elephant:plain:5 mix:vxlan:5 mix:erspan:5; do
    IFS=: read -r name wrap millions <<<"$run"
    for cores in $one $four; do
        echo "veth, $name, $wrap, $cores: $(unshare -n taskset -c "$senders" python3 "$here/drain_rings.py" "$built/crosstap" \
            "$work/send" "$work/$name"/*.pcap "$cores" --wrap "$wrap" --frames "${millions}000000" 2>/dev/null)"
    done
done
