#!/bin/bash
# Replays the same traffic with and without a tap's outage, and prints each rule's rates for the records that
# ended from 60 s to 180 s. Needs duckdb.
#
#     compare.sh CROSSTAP EMPTY_DIRECTORY
set -eu
crosstap=$(realpath "$1")
cd "$2"

# run NAME TAPS [REPLAY OPTIONS]
run() {
    "$crosstap" up --dir "$1" --nodes 1 --memory 2GiB >"$1.log" 2>&1 &
    local cluster=$!
    until "$crosstap" status --config "$1" --json 2>/dev/null | grep -q '"ready": *true'; do sleep 0.3; done
    "$crosstap" replay --config "$1" --generate "carrier,pps=40k,duration=240s,taps=$2" "${@:3}" >>"$1.log" 2>&1
    until "$crosstap" status --config "$1" --json | grep -q '"finished": *true'; do sleep 0.3; done
    sleep 3
    kill $cluster
    wait $cluster || true
}
run whole-140 140 &
run down-140 140 --outage dc7-tap140=60s+120s &
run blip-140 140 --outage dc7-tap140=60s+250ms &
run whole-4 4 &
run down-4 4 --outage dc2-tap2=60s+120s &
wait

for name in whole-140 down-140 blip-140 whole-4 down-4; do
    echo "$name"
    duckdb -markdown -c "
        WITH records AS (
            SELECT *, partial_scope IS DISTINCT FROM 'own_taps' AS own_whole, handshake IN ('complete', 'inferred') AS established,
                partial AND (handshake IN ('unanswered', 'half_open') OR path IN ('one_way', 'no_reply')) AS undetermined
            FROM '$name/records/connections/**/*.parquet' WHERE epoch(last_seen) - 1767225600 BETWEEN 60 AND 180
        ), rules AS (
            SELECT '1 whole records' AS rule, * FROM records WHERE NOT partial UNION ALL
            SELECT '2 every record', * FROM records UNION ALL
            SELECT '3 own taps whole, none undetermined', * FROM records WHERE own_whole AND NOT undetermined UNION ALL
            SELECT '4 own taps whole', * FROM records WHERE own_whole
        )
        SELECT rule, count(*) AS records,
            round(100 * sum(coalesce(c2s_retransmissions, 0) + coalesce(s2c_retransmissions, 0))
                / sum(c2s_packets + s2c_packets), 2) AS retransmitted_pct,
            sum(coalesce(c2s_gap_bytes, 0) + coalesce(s2c_gap_bytes, 0)) AS gap_bytes,
            round(100 * count_if(established) / count_if(handshake != 'midstream'), 2) AS established_pct,
            round(100 * count_if(path = 'asymmetric') / count_if(path != 'no_reply'), 1) AS asymmetric_pct,
            count_if(path = 'one_way') AS one_way
        FROM rules GROUP BY rule ORDER BY rule"
    for report in loss handshakes asymmetry; do
        "$crosstap" report $report "$name/records" --by total --from 2026-01-01T00:01 --to 2026-01-01T00:03 | sed -n 1,2p
    done
done
