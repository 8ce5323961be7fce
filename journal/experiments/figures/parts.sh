#!/bin/bash
# Measures one part of docs/performance.md once: files, argus, live, open, memory or week. Give it idle cores with taskset.
#   cargo build --release -p crosstap --bin crosstap -p crosstap-agent --example crew_speed \
#       -p crosstap-conntrack --example tracker -p crosstap-report --example week
#   journal/experiments/figures/parts.sh PART SEED [LAB-FOLDER, for files | AGENT'S FOUR CORES, for live]
# `live` needs root and gcc, and sends from the cores that this script has.
set -eu
part=$1 seed=$2 root=$(realpath "$(dirname "$0")/../../..") built=$(realpath "${BUILT:-target/release}")
crosstap=$built/crosstap work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

files() {
    "$root/scripts/many-files.py" "$1" "$crosstap" --sets whole small --runs 3 --seed "$seed" | awk '/ CPU / { print $1, $3 }'
}

argus() {
    RUNS=1 PEERS=argus "$root/scripts/beside-peers.sh" "$crosstap" "$seed" | awk '/per CPU/ { print $1, $4 }'
}

live() {
    local here=$root/journal/experiments/live-cores mix=carrier,pps=6250k,taps=1,duration=2s,seed=$seed cores
    gcc -O2 -pthread -o "$work/send" "$here/send.c"
    "$crosstap" gen "$mix" --out "$work/mix" >/dev/null 2>&1
    for cores in "${1%%,*}" "$1"; do
        echo "mix $cores: $(taskset -c "$cores" "$built/examples/crew_speed" "$mix")"
        echo "syns $cores: $(taskset -c "$cores" "$built/examples/crew_speed" "lone-syns,pps=4M,taps=1,duration=2s,seed=$seed")"
        echo "veth $cores: $(unshare -n python3 "$here/drain_rings.py" "$crosstap" "$work/send" "$work"/mix/*.pcap "$cores" 2>/dev/null)"
    done
}

# Reads a filter from each line, and prints the median and the worst seconds, and the rows of the median question.
time_questions() {
    local filter began rows
    while read -ra filter; do
        began=$(date +%s%N)
        rows=$("$crosstap" connections --format csv "${filter[@]}" 2>/dev/null | wc -l)
        echo "$((($(date +%s%N) - began) / 1000000)) $((rows - 1))"
        sleep 0.5
    done | sort -n | awk '{ all[NR] = $0; worst = $1 } END { print NR " questions; median ms and rows " all[int((NR + 1) / 2)] "; worst ms " worst }'
}

open() {
    export CROSSTAP_CONFIG=$work/crosstap-local/crosstap.toml
    "$crosstap" up --dir "$work/crosstap-local" --nodes 1 --memory 12GiB >/dev/null 2>&1 &
    local cluster=$! link
    sleep 3
    "$crosstap" replay --live --generate "carrier,taps=14,established=2.2M,pps=1M,duration=100s,seed=$seed" >/dev/null 2>&1 &
    sleep 40
    "$crosstap" connections --format jsonl --established --retransmitted --limit 2000 >"$work/some" 2>/dev/null
    link=$(grep -oP '(?<=lost_between":\[")[^]]+' "$work/some" | tr -d '"' | tr , '>' | sort | uniq -c | sort -rn | awk 'NR == 1 { print $2 }')
    "$crosstap" status | grep '^n1' | awk '{ print "half open", $7, "established", $8, "tables", $10, $11 }'
    grep -oP '(?<="client_ip":")[^"]+' "$work/some" | uniq | sed -n '1,40s/^/--address /p' | time_questions
    for _ in $(seq 10); do echo "--link $link"; done | time_questions
    wait $!
    kill "$cluster" && wait "$cluster"
}

memory() {
    local kind
    for kind in half-open "half-open --ipv6 1" answered retried; do
        read -ra kind <<<"$kind"
        "$built/examples/tracker" fill "${kind[0]}" 20000000 "${kind[@]:1}"
    done
}

week() {
    "$built/examples/week" "$work/week"
}

"$part" "${@:3}"
