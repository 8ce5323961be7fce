#!/usr/bin/env bash
# Plants one bug at a time in a scratch clone, and prints which checkers catch it in 300 seeds.
# Fails if one goes uncaught. With an argument, only those whose names contain it.
set -euo pipefail
only=${1:-} status=0
silent=2000000 # The seeds in which taps are silent for long.
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git clone -q "$(git rev-parse --show-toplevel)" "$scratch"
cd "$scratch"

plant() {
    local name=$1 file=crates/$2 edit=$3 first=${4:-0} caught
    [[ $name == *"$only"* ]] || return 0
    perl -0pi -e "$edit" "$file"
    if git diff --quiet || ! RUSTFLAGS=-Awarnings cargo build -q --profile checked -p crosstap-sim; then
        echo "$name: the code has changed, and the edit no longer applies"
        status=1
    else
        caught=$( (target/checked/crosstap-sim seeds "$first" 300 2>/dev/null || true) |
            sed -nE 's/^seed [0-9]+: ([A-Za-z]+).*/\1/p' | sort | uniq -c | xargs)
        echo "$name: ${caught:-NOT CAUGHT}"
        [[ $caught ]] || status=1
    fi
    git checkout -q .
}

plant "ack before commit" cluster/src/node/commit_cycle.rs \
    's/Outcome::Cut\(cut\) => \{?/Outcome::Cut(cut) if { let early = cut.shards.iter().map(|c| crate::worker::ShardCut { delta: c.delta.clone(), ack_states: c.ack_states.clone(), ..*c }); self.shards.handle_committed(early.collect()); self.sessions.send_acks(cx, &self.shards, &self.shards.ids()); false } => unreachable!(), $&/'
plant "no fencing" cluster/src/state/apply.rs \
    's/if member.epoch != epoch \|\| sequence <= member.last_commit \{.*?return self.fence\(node\);\s*\}/if member.epoch == epoch && sequence <= member.last_commit { return; }/s'
plant "a forgotten gap" cluster/src/worker/coverage.rs 's/report\(tap as TapId, missed.start[^;]*;//'
plant "a refused slice is called counted" cluster/src/worker/coverage.rs \
    's/self.ack_states\[tap\].uncounted.insert\(missed.clone\(\)\);//' $silent
plant "a new feed inherits the old ack state" cluster/src/worker/coverage.rs 's/uncounted: Spans::before\(\*received_us\)/uncounted: Spans::default()/'
plant "one copy is enough" cluster/src/node/replicate.rs 's/rule.is_met\(&group.holders\)/!group.holders.is_empty()/'
plant "deltas deleted too early" cluster/src/state/stop.rs 's/saturating_add\(idle_timeout_us\)/saturating_add(idle_timeout_us \/ 2)/'
plant "each holder names a file its own way" cluster/src/node/outbox/mod.rs \
    's/(outbox_file\(cx, object.id\).path).clone\(\)/format!("{}{}", cx.me.0, $1)/'
lag=cluster/src/node/lag/mod.rs monitor=cluster/src/controller/tap_monitor.rs
plant "waiting: only 5 s" $lag 's/> self.max_lag_us;/> 5_000_000;/' $silent
plant "waiting: 12 s too long" $lag 's/> self.max_lag_us;/> self.max_lag_us + 12_000_000;/' $silent
plant "waiting: giving up trails by max-lag" $lag 's/give_up_us = present_us;/give_up_us = present_us - self.max_lag_us;/' $silent
plant "waiting: a killed agent is waited for" $lag 's/lag.hung_up \|= /lag.hung_up &= /'
plant "waiting: any closed link means a dead agent" $lag 's/now - lag.heard_at < PROMPT_CLOSE_US/true/' $silent
plant "waiting: one node may give up a tap" $monitor 's/is_most\(votes.clone\(\).count\(\)\)/true/' $silent
plant "evictions go uncounted" cluster/src/worker/counters.rs 's/self.totals.evicted_records \+= [^;]*;//'
exit $status
