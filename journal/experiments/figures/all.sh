#!/bin/bash
# Measures most of docs/performance.md once, several parts side by side on 32 cores, and prints one line for each figure.
# Run it in a checkout that is built as parts.sh says:
#   journal/experiments/figures/all.sh SEED LAB-FOLDER
set -u
seed=$1 lab=$2 parts=$(dirname "$0")/parts.sh crosstap=target/release/crosstap out=$(mktemp -d)
trap 'rm -r "$out"' EXIT

bench() {
    echo "${1%%,taps*}: $("$crosstap" bench --profile "$1,seed=$seed" "${@:2}" 2>&1 | tail -n 1 | cut -c1-60)"
}
export -f bench
export crosstap seed

on() {
    taskset -c "$1" unshare --net bash -c "ip link set lo up; $2" >"$out/$1" 2>&1 &
}

on 0-3 "bench full,scale=0.01,packets=60,taps=14,duration=50s; bench nat,pps=500k,taps=14,duration=20s"
on 4-7 "bench full,scale=0.005,packets=10,taps=14,duration=50s; bench elephant,taps=14,duration=20s"
on 8-11 "bench lone-syns,pps=300k,taps=14,duration=50s; bench carrier,taps=1,pps=6250k,duration=20s --shards 1024"
on 12-13 "$parts files $seed $lab"
on 14-15 "$parts argus $seed"
on 16-19 "$parts open $seed"
on 20-21 "$parts memory $seed"
on 22-25 "for traffic in carrier,pps=6250k lone-syns,pps=4M; do for cores in 22 22-25; do
    taskset -c \$cores target/release/examples/crew_speed \$traffic,taps=1,duration=2s,seed=$seed; done; done"
wait
cat "$out"/*
