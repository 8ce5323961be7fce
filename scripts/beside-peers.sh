#!/bin/bash
# Times `crosstap analyze --threads 1`, pcap to Parquet, beside Argus, tcptrace and nfpcapd on generated
# captures, and fails unless crosstap's records agree with the generator's truth.
#
#     scripts/beside-peers.sh PATH-TO-CROSSTAP [SEED]
#
# It prints the median CPU seconds of RUNS alternating runs (default 3) of each of PEERS (default all three).
# The peers are in Debian's argus-server, tcptrace and nfdump. It needs 1.5 GB in TMPDIR and 20 GB of memory.
set -euo pipefail
crosstap=$1 seed=${2:-1} runs=${RUNS:-3}
read -ra peers <<< "${PEERS-argus tcptrace nfpcapd}"
dir=$(mktemp -d)
trap 'rm -r "$dir"' EXIT
echo ARGUS_GENERATE_TCP_PERF_METRIC=yes > "$dir/argus.conf"
TIMEFORMAT='%U %S'

run() {
    local pcap=("$dir"/in/*.pcap) out=$dir/out/$1
    case $1 in
        crosstap) "$crosstap" analyze "${pcap[@]}" --threads 1 --out "$out" ;;
        argus) argus -X -F "$dir/argus.conf" -S 60 -r "${pcap[@]}" -w "$out/flows" ;;
        tcptrace) tcptrace -n -l -r --csv "${pcap[@]}" > "$out/flows" ;;
        nfpcapd) nfpcapd -r "${pcap[@]}" -w "$out" -B 524288 ;;
        *) echo "$1 is not a known peer" && false ;;
    esac
}

median_seconds() {
    awk '{ print $1 + $2 }' "$dir/times/$1" | sort -g | sed -n "$(((runs + 1) / 2))p"
}

# measure PROFILE [PEER]...
measure() {
    local profile=$1,taps=1,seed=$seed tools=(crosstap "${@:2}") tool made
    made=$("$crosstap" gen "$profile" --out "$dir/in")
    echo "$profile: ${made% at *}"
    mkdir "$dir/times" "$dir/out"
    for _ in $(seq "$runs"); do
        for tool in "${tools[@]}"; do
            rm -rf "$dir/out/$tool" && mkdir "$dir/out/$tool"
            { time run "$tool" > "$dir/log" 2>&1; } 2>> "$dir/times/$tool" || { cat "$dir/log" >&2 && exit 1; }
        done
    done
    for tool in "${tools[@]}"; do
        awk -v tool="$tool" -v packets="${made%% *}" -v s="$(median_seconds "$tool")" -v own="$(median_seconds crosstap)" \
            'BEGIN { printf "  %-8s %6.2f s %6.2f M packets per CPU-second %5.1fx\n", tool, s, packets / s / 1e6, s / own }'
    done
    "$crosstap" verify "$dir/out/crosstap" --profile "$profile" > "$dir/log" || { cat "$dir/log" >&2 && exit 1; }
    echo "  $(tail -n 1 "$dir/log")"
    rm -r "$dir"/{in,out,times}
}

measure carrier,packets=100,data=100%,pps=500k,established=30k,duration=20s "${peers[@]}"
measure carrier,packets=10,data=100%,pps=300k,established=100k,duration=15s "${peers[@]}"
measure carrier,packets=10,data=100%,pps=900k,established=300k,duration=10s "${peers[@]}"
measure lone-syns,pps=1M,duration=2s "${peers[@]}"
# Too many for the peers' memory.
measure lone-syns,pps=1M,duration=6s
