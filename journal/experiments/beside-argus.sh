#!/bin/bash
# Times `crosstap analyze --threads 1`, pcap to Parquet, and Argus on the same generated captures,
# alternately, and checks the records against the generator's truth.
#
#     beside-argus.sh PATH-TO-CROSSTAP [SEED]
set -euo pipefail
crosstap=$1 seed=${2:-1}
dir=$(mktemp -d)
trap 'rm -r "$dir"' EXIT
echo ARGUS_GENERATE_TCP_PERF_METRIC=yes > "$dir/argus.conf"
TIMEFORMAT='%U s user + %S s system'
for profile in \
    carrier,packets=100,data=100%,pps=500k,established=30k,duration=20s \
    carrier,packets=10,data=100%,pps=300k,established=100k,duration=15s \
    lone-syns,pps=1M,duration=2s; do
    profile=$profile,taps=1,seed=$seed
    echo "$profile"
    "$crosstap" gen "$profile" --out "$dir/in"
    for _ in 1 2 3; do
        rm -rf "$dir/out" "$dir/out.argus"
        printf '  crosstap: ' && time "$crosstap" analyze "$dir"/in/*.pcap --threads 1 --out "$dir/out" 2> /dev/null
        printf '  argus:    ' && time argus -X -F "$dir/argus.conf" -S 60 -r "$dir"/in/*.pcap -w "$dir/out.argus"
    done 2>&1
    "$crosstap" verify "$dir/out" --profile "$profile" | tail -n 1
    rm -r "$dir/in"
done
