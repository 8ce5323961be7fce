#!/usr/bin/env bash
# Plants one bug at a time in a scratch clone, and prints which checkers catch it in 300 seeds, or in a named scenario.
# Fails if one goes uncaught. With an argument, only those whose names contain it.
set -euo pipefail
only=${1:-} status=0
silent=2000000 # The seeds in which taps are silent for long.
resuming=4000000 # Those in which connections resume and settings change.
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git clone -q "$(git rev-parse --show-toplevel)" "$scratch"
cd "$scratch"
export RUSTFLAGS=-Awarnings

# Prints the checker of each failure, in the seeds from a first one on or in the simulator's test of that name.
# A test that fails is named too, since it may fail by an assertion of its own.
failures() {
    if [[ $1 == [0-9]* ]]; then
        target/checked/crosstap-sim seeds "$1" 300 2>/dev/null | sed -nE 's/^seed [0-9]+: ([A-Za-z]+).*/\1/p'
    else
        cargo test -q --profile checked -p crosstap-sim --lib "$1" 2>&1 |
            sed -nE 's/.*Err. value: ([A-Za-z]+).*/\1/p; s/^---- (.*) stdout ----$/\1/p'
    fi
}

plant() {
    local name=$1 file=crates/$2 edit=$3 scenarios=${4:-0} caught
    [[ $name == *"$only"* ]] || return 0
    perl -0pi -e "$edit" "$file"
    if git diff --quiet || ! cargo build -q --profile checked -p crosstap-sim; then
        echo "$name: the code has changed, and the edit no longer applies"
        status=1
    else
        caught=$( (failures "$scenarios" || true) | sort | uniq -c | xargs)
        echo "$name: ${caught:-NOT CAUGHT}"
        [[ $caught ]] || status=1
    fi
    git checkout -q .
}

plant "ack before commit" cluster/src/node/commit_cycle.rs \
    's/WorkerEvent::Cut\(cut\) => \{?/WorkerEvent::Cut(cut) if { let early = cut.shards.iter().map(|c| crate::worker::ShardCut { delta: c.delta.clone(), ack_states: c.ack_states.clone(), ..*c }); self.shards.handle_committed(early.collect()); self.ingest.send_acks(cx, &self.shards, &self.shards.ids()); false } => unreachable!(), $&/'
plant "no fencing" cluster/src/state/apply.rs \
    's/if member.epoch != epoch \|\| sequence <= member.last_commit \{.*?return self.fence\(node\);\s*\}/if member.epoch == epoch && sequence <= member.last_commit { return; }/s'
plant "a forgotten gap" cluster/src/worker/coverage.rs 's/report\(\s*tap as TapId,\s*missed.start[^;]*;//'
plant "a refused slice is called counted" cluster/src/worker/coverage.rs \
    's/self.ack_states\[tap\].uncounted.insert\(missed.clone\(\)\);//' $silent
plant "a new feed inherits the old ack state" cluster/src/worker/coverage.rs 's/uncounted: Spans::before\(\*received\)/uncounted: Spans::default()/'
plant "one copy is enough" cluster/src/copies/replicate.rs 's/rule.is_met\(&group.holders\)/!group.holders.is_empty()/'
plant "deltas deleted too early" cluster/src/state/apply.rs 's/>= silent_before/>= silent_before + 9 * crosstap_timing::SECOND/'
plant "each holder names a file its own way" cluster/src/publish/outbox.rs \
    's/(outbox_file\(cx, object.id\).path).clone\(\)/format!("{}{}", cx.me.0, $1)/'
lag=cluster/src/lateness/lag/mod.rs monitor=cluster/src/controller/tap_monitor.rs
plant "waiting: only 5 s" $lag 's/> self.max_lag;/> 5 * crosstap_timing::SECOND;/' $silent
plant "waiting: 12 s too long" $lag 's/> self.max_lag;/> self.max_lag + 12 * crosstap_timing::SECOND;/' $silent
plant "waiting: giving up trails by max-lag" $lag 's/(give_up = present\w*);/$1 - self.max_lag;/' the_shards_catch_up_once
plant "waiting: a killed agent is waited for" $lag 's/lag.hung_up \|= /lag.hung_up &= /'
plant "waiting: any closed link means a dead agent" $lag 's/now - lag.heard_at < PROMPT_CLOSE/true/' $silent
plant "waiting: one node may give up a tap" $monitor 's/is_most\(backers.count\(\)\)/true/' one_owner_that_misses_a_tap
plant "evictions go uncounted" cluster/src/worker/counters.rs 's/self.totals.evicted_records \+= [^;]*;//'
plant "waiting: a give-up goes on after the tap is back" $lag 's/if is_overdue \|\| report.hung_up/if tap.given_up > Default::default() || is_overdue || report.hung_up/' $silent
plant "a record is called ambiguous" cluster/src/worker/output.rs \
    's/self.counters.write\(batch\);/let batch: &RecordBatch = &batch.records().map(|mut record| { if record.first_seen.as_micros() % 500 == 0 { record.partial_reasons.insert(crosstap_record::PartialReason::Ambiguous) } record }).collect(); $&/; s/let batch: &RecordBatch/batch.book_narrow(|booking| self.book(booking)); $&/'
worker=cluster/src/worker/mod.rs schedule=conntrack/src/schedule/timeline.rs dormant=conntrack/src/dormant/stored.rs
plant "settings: each node changes when it hears" $worker \
    's/self.schedule = Arc::new\(schedule\);.*?Overtaken\);\s*\}/let from = self.shards.values().map(|shard| shard.position).max().unwrap_or_default(); Arc::make_mut(&mut self.schedule).change(crosstap_conntrack::Period { from, ..schedule.latest() });/s' $resuming
plant "settings: a commit may pass an unknown change" cluster/src/state/apply.rs 's/\.chain\(unknown_timeouts\w*\)//' a_new_timeout_voids
plant "settings: a worker that is past a change goes on" $worker 's/self.emit\(WorkerEvent::Overtaken\);//' $resuming
plant "settings: a longer timeout revives what has expired" $schedule 's/\.max\(earlier\)//' $resuming
plant "settings: deltas go by the latest timeout" cluster/src/state/apply.rs \
    's/self.settings.schedule.silent_before\(delta.position\)/(delta.position + crosstap_timing::MICROSECOND).saturating_sub(self.settings.schedule.latest().idle_timeout)/' $resuming
plant "settings: nodes keep the file's max-lag" cluster/src/state/settings.rs 's/=> max_lag,/=> configured,/' $resuming
plant "resuming: dormant connections go with their delta" $dormant 's/store_due\(needed_from,/store_due(Default::default(),/' $resuming
plant "resuming: a gap in the silence is forgotten" conntrack/src/dormant/mod.rs 's/Full \{ exposed_since: entry.exposed_since\(\), /Full { /' $resuming
plant "resuming: an eviction marks no later piece" conntrack/src/dormant/eviction.rs 's/seen.end > CaptureTime::ZERO &&/false &&/' $resuming
plant "booking: a failover loses what was booked" conntrack/src/checkpoint/coding.rs 's/out.extend_from_slice\(baseline\);//'
plant "booking: no sweep" conntrack/src/track/expiry.rs 's/if next_line\(state.time.horizon\(\)\) <= horizon/if false/' $resuming
plant "booking: a node's minutes begin a second late" cluster/src/worker/output.rs \
    's/self.exporter.book\(booking\)/self.exporter.book(&Booking { time: booking.time - 1 * crosstap_timing::SECOND, ..booking.clone() })/'
identity=cluster/src/sink_identity boot=protocol/src/boot.rs
plant "sink: founding, marks are ignored" $identity/founding.rs 's/if !sink.node_files/if false && !sink.node_files/' boot::
plant "sink: founding, the ticket stays" $identity/founding.rs 's/match ticket.remove\(\)/match Ok::<(), String>(())/' boot::
plant "sink: founding, no note of a spent ticket" $identity/founding.rs 's/sink.put\(&note_path\(marker\), Bytes::new\(\)\).await/Ok(())/' boot::
plant "sink: founding, leftovers are ignored" $boot 's/!with_leftovers.is_empty\(\)/false/' boot::
plant "sink: founding, a silent voter consents" $boot 's/!missing.is_empty\(\)/false/' boot::
plant "sink: only voter, needs no mark of its own" $boot 's/!marks.contains\(me\)/false/' boot::
plant "sink: only voter, waits for no marked node" $boot 's/in_file.chain\(marks.iter\(\).map\(String::as_str\)\)/in_file/' boot::
plant "sink: only voter, waits for a retired node" $boot 's/!has_retired\(name\)/true/' boot::
plant "sink: only voter, a left sink gets no note" $identity/moves.rs 's/if files.is_empty\(\)/if true/' boot::
plant "sink: only voter, never looks in its log's sink" $identity/marks.rs 's/!is_decisive/false/' boot::
plant "sink: older copy, the serial number is not raised" $identity/serial.rs 's/saturating_add\(1\)/saturating_add(0)/' marks::
exit $status
