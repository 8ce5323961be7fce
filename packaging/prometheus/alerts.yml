# Scrape each cluster's nodes as one job whose name starts with "crosstap".
#
# Only the leader exports crosstap_cluster_* and crosstap_tap_*. The rules drop the instance with `max by`
# before anything else, so that a change of leader neither repeats an alert nor hides an increase.
groups:
  - name: crosstap
    rules:
      - alert: CrosstapNoLeader
        expr: max by (job) (up{job=~"crosstap.*"}) unless max by (job) (crosstap_node_leader) == 1
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: No node of {{ $labels.job }} leads, so nothing is acknowledged or exported.

      - alert: CrosstapNodeUnreachable
        expr: up{job=~"crosstap.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: CrosstapNodeNotReady
        expr: crosstap_node_ready == 0 and on (job) max by (job) (crosstap_node_ready) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready while others are. Its /health says why."

      - alert: CrosstapNodeDown
        expr: max by (job, node) (crosstap_cluster_member_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The cluster is going on without node {{ $labels.node }}.

      - alert: CrosstapCommitsStalled
        expr: >
          changes(max by (job) (crosstap_cluster_committed_seconds)[1m:10s]) == 0
          and on (job) count by (job) (crosstap_tap_state{state="live"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Taps are live, but some shard has committed nothing for a minute.

      - alert: CrosstapDataUnreadable
        expr: max by (job) (crosstap_cluster_unreadable_shards + crosstap_cluster_unreadable_files) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Both copies of a shard's state or of an unpublished file are out of reach.

      - alert: CrosstapShardStopped
        expr: max by (job) (crosstap_cluster_stopped_shards) > 0
        labels: {severity: critical}
        annotations:
          summary: A panic or a hang has stopped a shard, which refuses its packets. See crosstap status.

      - alert: CrosstapTimeAhead
        expr: max by (job) (crosstap_cluster_time_ahead_seconds) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The cluster's time is in the future, so it refuses live packets. See crosstap status.

      - alert: CrosstapNodeClockWrong
        expr: max by (job, node) (crosstap_cluster_member_clock_error_seconds) != 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The clock of node {{ $labels.node }} is outvoted. A second wrong clock may not be.

      - alert: CrosstapCopiesMissing
        expr: max by (job) (crosstap_cluster_pieces_short_of_copies) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some acknowledged data is on one disk only.

      - alert: CrosstapSinkUnavailable
        expr: crosstap_node_sink_up == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to the sink, so records wait in the outbox. Its log says why."

      - alert: CrosstapSinkBehind
        # In good health each node has about two files in the outbox, and only for a moment.
        expr: >
          max by (job) (crosstap_cluster_outbox_files)
          > 10 * count by (job) (max by (job, node) (crosstap_cluster_member_up))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Records are piling up in the outbox. Check the sink.

      - alert: CrosstapRecordsOverdue
        expr: max by (job) (crosstap_cluster_overdue_records) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Records are past their deadline and not in the sink.

      - alert: CrosstapRecordsLate
        expr: increase(max by (job) (crosstap_cluster_late_records_total)[10m:15s]) > 0
        labels: {severity: warning}
        annotations:
          summary: Records reached the sink after their deadline.

      - alert: CrosstapEvicting
        expr: increase(max by (job) (crosstap_cluster_evicted_records_total)[10m:15s]) > 0
        labels: {severity: warning}
        annotations:
          summary: Nodes are short of memory, and are evicting connections.

      - alert: CrosstapTapMissing
        expr: max by (job, tap) (crosstap_tap_state{state=~"missing|awaited|silent"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Tap {{ $labels.tap }} is not feeding. Reports go on with the other taps once it is given up on. Retire it only if it is gone for good.

      - alert: CrosstapTapRefused
        expr: max by (job, tap) (crosstap_tap_all_refused) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Tap {{ $labels.tap }} is running, but none of its packets is counted.

      - alert: CrosstapSpoolFull
        expr: >
          max by (job, tap) (crosstap_tap_spool_full) == 1
          or increase(max by (job, tap) (crosstap_tap_unspooled_packets_total)[10m:15s]) > 0
        labels: {severity: critical}
        annotations:
          summary: The spool of tap {{ $labels.tap }} cannot keep the packets that are not counted.

      - alert: CrosstapTapLagging
        expr: >
          max by (job, tap) (crosstap_tap_lag_seconds) > 5
          and on (job, tap) crosstap_tap_state{state="live"}
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Tap {{ $labels.tap }} is more than 5 s behind the others, and delays every record.

      - alert: CrosstapTapHasGaps
        expr: >
          increase(max by (job, tap) (crosstap_tap_gap_seconds_total)[90s:15s]) > 0
          and max by (job, tap) (max_over_time(crosstap_tap_state{state="live"}[90s])) == 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Tap {{ $labels.tap }} feeds, but has one gap after another. See whether its agent keeps restarting, or skips frames.

      - alert: CrosstapTapLosingPackets
        expr: >
          increase(max by (job, tap) (crosstap_tap_capture_drops_total)[10m:15s]) > 0
          or increase(max by (job, tap) (crosstap_tap_packets_total{outcome="dropped"})[10m:15s]) > 0
          or increase(max by (job, tap) (crosstap_tap_packets_total{outcome="refused"})[10m:15s]) > 0
        labels: {severity: warning}
        annotations:
          summary: Tap {{ $labels.tap }} has dropped packets, or had them refused.
