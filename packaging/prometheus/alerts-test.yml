# promtool test rules packaging/prometheus/alerts-test.yml
# A test without exp_alerts expects silence.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: an election is quiet, and a lost quorum is one alert
    interval: 15s
    input_series:
      - series: 'up{job="crosstap", instance="a"}'
        values: 1x20
      - series: 'up{job="crosstap", instance="b"}'
        values: 1x20
      - series: 'crosstap_node_leader{job="crosstap", instance="a"}'
        values: 1 1 0 0x17
      - series: 'crosstap_node_leader{job="crosstap", instance="b"}'
        values: 0 0 0 1 1 1 1 0x13
      - series: 'crosstap_node_ready{job="crosstap", instance="a"}'
        values: 1x6 0x13
      - series: 'crosstap_node_ready{job="crosstap", instance="b"}'
        values: 1x6 0x13
    alert_rule_test:
      - alertname: CrosstapNoLeader
        eval_time: 30s
      - alertname: CrosstapNoLeader
        eval_time: 45s
      - alertname: CrosstapNoLeader
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: critical}
            exp_annotations: {summary: "No node of crosstap leads, so nothing is acknowledged or exported."}
      - alertname: CrosstapNodeNotReady
        eval_time: 5m

  - name: certificates that expire together are one alert, which lasts through an election and ends with their renewal
    interval: 1m
    input_series:
      - series: 'crosstap_cluster_certificate_left_seconds{job="crosstap", instance="a", party="admin"}'
        values: 5184000 5183940 stale 600000 63000000x9
      - series: 'crosstap_cluster_certificate_left_seconds{job="crosstap", instance="a", party="tap-a"}'
        values: 5184000 5183940 stale 600000 63000000x9
    alert_rule_test:
      - alertname: CrosstapCertificateExpiring
        eval_time: 30s
      - alertname: CrosstapCertificateExpiring
        eval_time: 2m30s
        exp_alerts:
          - exp_labels: {job: crosstap, severity: warning}
            exp_annotations: {summary: A certificate expires within 60 days. crosstap status says which to renew.}
      - alertname: CrosstapCertificateNearlyExpired
        eval_time: 2m30s
      - alertname: CrosstapCertificateNearlyExpired
        eval_time: 3m30s
        exp_alerts:
          - exp_labels: {job: crosstap, severity: critical}
            exp_annotations:
              summary: A certificate has under 7 days left, and then opens no link. crosstap status says which to renew.
      - alertname: CrosstapCertificateExpiring
        eval_time: 10m

  - name: no node can be scraped
    interval: 15s
    input_series:
      - series: 'up{job="crosstap", instance="a"}'
        values: 0x20
    alert_rule_test:
      - alertname: CrosstapNoLeader
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: critical}
            exp_annotations: {summary: "No node of crosstap leads, so nothing is acknowledged or exported."}
      - alertname: CrosstapNodeUnreachable
        eval_time: 1m
      - alertname: CrosstapNodeUnreachable
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: crosstap, instance: a, severity: warning}
            exp_annotations: {summary: "a cannot be scraped."}

  - name: a node cannot join
    interval: 15s
    input_series:
      - series: 'crosstap_node_ready{job="crosstap", instance="a"}'
        values: 1x30
      - series: 'crosstap_node_ready{job="crosstap", instance="b"}'
        values: 0x30
      - series: 'crosstap_cluster_member_up{job="crosstap", instance="a", node="a"}'
        values: 1x30
      - series: 'crosstap_cluster_member_up{job="crosstap", instance="a", node="b"}'
        values: 0x30
      - series: 'crosstap_cluster_pieces_short_of_copies{job="crosstap", instance="a"}'
        values: 7x30
    alert_rule_test:
      - alertname: CrosstapNodeNotReady
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: crosstap, instance: b, severity: warning}
            exp_annotations: {summary: "b is not ready while others are. Its /health says why."}
      - alertname: CrosstapNodeDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: crosstap, node: b, severity: warning}
            exp_annotations: {summary: "The cluster is going on without node b."}
      - alertname: CrosstapCopiesMissing
        eval_time: 3m
      - alertname: CrosstapCopiesMissing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: warning}
            exp_annotations: {summary: "Some acknowledged data is on one disk only."}

  - name: totals that rise just as the leader changes are noticed, and old ones are not
    interval: 15s
    input_series:
      - series: 'crosstap_cluster_late_records_total{job="crosstap", instance="a"}'
        values: 5x7 stale
      - series: 'crosstap_cluster_late_records_total{job="crosstap", instance="b"}'
        values: _x9 8x60
      - series: 'crosstap_cluster_evicted_records_total{job="crosstap", instance="a"}'
        values: 5x7 stale
      - series: 'crosstap_cluster_evicted_records_total{job="crosstap", instance="b"}'
        values: _x9 5x20 9x10
    alert_rule_test:
      - alertname: CrosstapRecordsLate
        eval_time: 1m
      - alertname: CrosstapRecordsLate
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: warning}
            exp_annotations: {summary: "Records reached the sink after their deadline."}
      - alertname: CrosstapRecordsLate
        eval_time: 14m
      - alertname: CrosstapEvicting
        eval_time: 3m
      - alertname: CrosstapEvicting
        eval_time: 9m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: warning}
            exp_annotations: {summary: "Nodes are short of memory, and are evicting connections."}

  - name: a missing tap is one alert while two nodes claim to lead
    interval: 15s
    input_series:
      - series: 'crosstap_tap_state{job="crosstap", instance="a", tap="t", state="missing"}'
        values: 1x10
      - series: 'crosstap_tap_state{job="crosstap", instance="b", tap="t", state="silent"}'
        values: 1x10
      - series: 'crosstap_tap_lag_seconds{job="crosstap", instance="a", tap="t"}'
        values: 60x10
      - series: 'crosstap_tap_state{job="crosstap", instance="a", tap="u", state="retired"}'
        values: 1x10
    alert_rule_test:
      - alertname: CrosstapTapMissing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: crosstap, tap: t, severity: critical}
            exp_annotations: {summary: "Tap t is not feeding. Reports go on with the other taps once it is given up on. Retire it only if it is gone for good."}
      - alertname: CrosstapTapLagging
        eval_time: 150s

  - name: a live tap lags and loses packets, and another's agent restarts
    interval: 15s
    input_series:
      - series: 'crosstap_tap_state{job="crosstap", instance="a", tap="t", state="live"}'
        values: 1x30
      - series: 'crosstap_tap_lag_seconds{job="crosstap", instance="a", tap="t"}'
        values: 3x12 7x17
      - series: 'crosstap_tap_packets_total{job="crosstap", instance="a", tap="t", outcome="refused"}'
        values: 0x12 1+1x17
      - series: 'crosstap_tap_capture_drops_total{job="crosstap", instance="a", tap="t"}'
        values: 0x12 1+1x17
      - series: 'crosstap_tap_capture_drops_total{job="crosstap", instance="a", tap="u"}'
        values: 9x5 0x24
    alert_rule_test:
      - alertname: CrosstapTapLagging
        eval_time: 3m
      - alertname: CrosstapTapLagging
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: crosstap, tap: t, severity: warning}
            exp_annotations: {summary: "Tap t is more than 5 s behind the others, and delays every record."}
      - alertname: CrosstapTapLosingPackets
        eval_time: 3m
      - alertname: CrosstapTapLosingPackets
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: crosstap, tap: t, severity: warning}
            exp_annotations: {summary: "Tap t has dropped packets, or had them refused."}

  - name: taps have gap after gap, come and go, have one gap, or are gone
    interval: 15s
    input_series:
      - series: 'crosstap_tap_state{job="crosstap", instance="a", tap="gaps", state="live"}'
        values: 1x20
      - series: 'crosstap_tap_gap_seconds_total{job="crosstap", instance="a", tap="gaps"}'
        values: 0x3 5+5x16
      - series: 'crosstap_tap_state{job="crosstap", instance="a", tap="flaps", state="live"}'
        values: 1 1 0 0 1 1 0 0 1 1 0 0 1 1 0 0 1 1 0 0
      - series: 'crosstap_tap_gap_seconds_total{job="crosstap", instance="a", tap="flaps"}'
        values: 0 0 15 30 30 30 45 60 60 60 75 90 90 90 105 120 120 120 135 150
      - series: 'crosstap_tap_state{job="crosstap", instance="a", tap="once", state="live"}'
        values: 1x20
      - series: 'crosstap_tap_gap_seconds_total{job="crosstap", instance="a", tap="once"}'
        values: 0x3 5x16
      - series: 'crosstap_tap_state{job="crosstap", instance="a", tap="gone", state="live"}'
        values: 1x3 0x16
      - series: 'crosstap_tap_gap_seconds_total{job="crosstap", instance="a", tap="gone"}'
        values: 0x3 15+15x16
    alert_rule_test:
      - alertname: CrosstapTapHasGaps
        eval_time: 4m30s
        exp_alerts:
          - exp_labels: {job: crosstap, tap: gaps, severity: critical}
            exp_annotations: {summary: "Tap gaps feeds, but has one gap after another. See whether its agent keeps restarting, or skips frames."}
          - exp_labels: {job: crosstap, tap: flaps, severity: critical}
            exp_annotations: {summary: "Tap flaps feeds, but has one gap after another. See whether its agent keeps restarting, or skips frames."}

  - name: the sink fails, and then commits stop
    interval: 15s
    input_series:
      - series: 'crosstap_tap_state{job="crosstap", instance="a", tap="t", state="live"}'
        values: 1x30
      - series: 'crosstap_cluster_member_up{job="crosstap", instance="a", node="a"}'
        values: 1x30
      - series: 'crosstap_cluster_outbox_files{job="crosstap", instance="a"}'
        values: 2x8 15+15x21
      - series: 'crosstap_cluster_committed_seconds{job="crosstap", instance="a"}'
        values: 0+15x16 240x13
    alert_rule_test:
      - alertname: CrosstapSinkBehind
        eval_time: 2m
      - alertname: CrosstapSinkBehind
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: critical}
            exp_annotations: {summary: "Records are piling up in the outbox. Check the sink."}
      - alertname: CrosstapCommitsStalled
        eval_time: 4m
      - alertname: CrosstapCommitsStalled
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: critical}
            exp_annotations: {summary: "Taps are live, but some shard has committed nothing for a minute."}

  - name: one node loses the sink for good, and another for a moment
    interval: 15s
    input_series:
      - series: 'crosstap_node_sink_up{job="crosstap", instance="a"}'
        values: 1x3 0x16
      - series: 'crosstap_node_sink_up{job="crosstap", instance="b"}'
        values: 1x6 0 0 1x11
    alert_rule_test:
      - alertname: CrosstapSinkUnavailable
        eval_time: 90s
      - alertname: CrosstapSinkUnavailable
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: crosstap, instance: a, severity: critical}
            exp_annotations: {summary: "a cannot write to the sink, so records wait in the outbox. Its log says why."}

  - name: a shard stops in a cluster without live taps
    interval: 15s
    input_series:
      - series: 'crosstap_cluster_unreadable_shards{job="crosstap", instance="a"}'
        values: 0x4 1x10
      - series: 'crosstap_cluster_unreadable_files{job="crosstap", instance="a"}'
        values: 0x15
      - series: 'crosstap_cluster_committed_seconds{job="crosstap", instance="a"}'
        values: 9x15
    alert_rule_test:
      - alertname: CrosstapDataUnreadable
        eval_time: 1m
      - alertname: CrosstapDataUnreadable
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: critical}
            exp_annotations: {summary: "Both copies of a shard's state or of an unpublished file are out of reach."}
      - alertname: CrosstapCommitsStalled
        eval_time: 3m

  - name: a panic stops a shard until it is resumed, across a change of leader
    interval: 15s
    input_series:
      - series: 'crosstap_cluster_stopped_shards{job="crosstap", instance="a"}'
        values: 0x3 1x2 stale
      - series: 'crosstap_cluster_stopped_shards{job="crosstap", instance="b"}'
        values: _x7 1x3 0x5
    alert_rule_test:
      - alertname: CrosstapShardStopped
        eval_time: 45s
      - alertname: CrosstapShardStopped
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: critical}
            exp_annotations: {summary: "A panic or a hang has stopped a shard, which refuses its packets. See crosstap status."}
      - alertname: CrosstapShardStopped
        eval_time: 3m

  - name: shards are paused for overload, and return
    interval: 15s
    input_series:
      - series: 'crosstap_cluster_paused_shards{job="crosstap", instance="a"}'
        values: 0x3 460x3 200x1 0x5
    alert_rule_test:
      - alertname: CrosstapShardsPaused
        eval_time: 45s
      - alertname: CrosstapShardsPaused
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: critical}
            exp_annotations: {summary: "The nodes cannot carry all the traffic, so some shards are paused. Add nodes, or widen their links."}
      - alertname: CrosstapShardsPaused
        eval_time: 3m

  - name: a node's clock falls behind, and the cluster's time is ahead until it is reset
    interval: 15s
    input_series:
      - series: 'crosstap_cluster_time_ahead_seconds{job="crosstap", instance="a"}'
        values: 0 3600-15x4 0x8
      - series: 'crosstap_cluster_member_clock_error_seconds{job="crosstap", instance="a", node="n1"}'
        values: 0x14
      - series: 'crosstap_cluster_member_clock_error_seconds{job="crosstap", instance="a", node="n2"}'
        values: 0 -120x13
    alert_rule_test:
      - alertname: CrosstapTimeAhead
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: critical}
            exp_annotations: {summary: "The cluster's time is in the future, so it refuses live packets. See crosstap status."}
      - alertname: CrosstapTimeAhead
        eval_time: 2m
      - alertname: CrosstapNodeClockWrong
        eval_time: 1m
      - alertname: CrosstapNodeClockWrong
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: crosstap, node: n2, severity: warning}
            exp_annotations: {summary: "The clock of node n2 is outvoted. A second wrong clock may not be."}

  - name: one tap's clock is surely behind, and another's may be ahead
    interval: 15s
    input_series:
      - series: 'crosstap_tap_clock_offset_seconds{job="crosstap", instance="a", tap="t1"}'
        values: 0 -0.2x13
      - series: 'crosstap_tap_clock_error_seconds{job="crosstap", instance="a", tap="t1"}'
        values: 0.001x14
      - series: 'crosstap_tap_clock_offset_seconds{job="crosstap", instance="a", tap="t2"}'
        values: 0.02x14
      - series: 'crosstap_tap_clock_error_seconds{job="crosstap", instance="a", tap="t2"}'
        values: 0.03x14
    alert_rule_test:
      - alertname: CrosstapTapClockWrong
        eval_time: 1m
      - alertname: CrosstapTapClockWrong
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: crosstap, tap: t1, severity: warning}
            exp_annotations: {summary: "The clock of tap t1 is over 10 ms off the others. See crosstap status, and check its NTP or PTP."}

  - name: records are overdue for a moment, and then for good
    interval: 15s
    input_series:
      - series: 'crosstap_cluster_overdue_records{job="crosstap", instance="a"}'
        values: 0 9 0 0 50+50x8
    alert_rule_test:
      - alertname: CrosstapRecordsOverdue
        eval_time: 15s
      - alertname: CrosstapRecordsOverdue
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: critical}
            exp_annotations: {summary: "Records are past their deadline and not in the sink."}

  - name: one tap is refused until its spool is full, and another outruns its disk
    interval: 15s
    input_series:
      - series: 'crosstap_tap_all_refused{job="crosstap", instance="a", tap="x"}'
        values: 0 1x15
      - series: 'crosstap_tap_all_refused{job="crosstap", instance="a", tap="y"}'
        values: 0x3 1 0x11
      - series: 'crosstap_tap_spool_full{job="crosstap", instance="a", tap="x"}'
        values: 0x7 1x8
      - series: 'crosstap_tap_unspooled_packets_total{job="crosstap", instance="a", tap="y"}'
        values: 0x7 40x8
    alert_rule_test:
      - alertname: CrosstapTapRefused
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: crosstap, tap: x, severity: critical}
            exp_annotations: {summary: "Tap x is running, but none of its packets is counted."}
      - alertname: CrosstapSpoolFull
        eval_time: 1m
      - alertname: CrosstapSpoolFull
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: crosstap, tap: x, severity: critical}
            exp_annotations: {summary: "The spool of tap x cannot keep the packets that are not counted."}
          - exp_labels: {job: crosstap, tap: y, severity: critical}
            exp_annotations: {summary: "The spool of tap y cannot keep the packets that are not counted."}

  - name: a shipper that fails and delivers nothing is stuck, and is no node
    interval: 1m
    input_series:
      - series: 'up{job="crosstap-ship", instance="a"}'
        values: 1x20
      - series: 'crosstap_ship_failures_total{job="crosstap-ship", instance="a"}'
        values: 0+6x20
      - series: 'crosstap_ship_records_total{job="crosstap-ship", instance="a"}'
        values: 0+100x8 800x11
    alert_rule_test:
      - alertname: CrosstapNoLeader
        eval_time: 9m
      - alertname: CrosstapShipperStuck
        eval_time: 9m
      - alertname: CrosstapShipperStuck
        eval_time: 18m
        exp_alerts:
          - exp_labels: {job: crosstap-ship, instance: a, severity: warning}
            exp_annotations: {summary: "The shipper at a is down or cannot deliver some files, which retention therefore spares."}

  - name: retention that keeps failing alerts, and a short failure does not
    interval: 1m
    input_series:
      - series: 'crosstap_cluster_retention_failing{job="crosstap", instance="a"}'
        values: 1x5 0x5 1x20
    alert_rule_test:
      - alertname: CrosstapRetentionFailing
        eval_time: 20m
      - alertname: CrosstapRetentionFailing
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: crosstap, severity: warning}
            exp_annotations: {summary: "The leader cannot delete expired files, so the sink grows. Its log says why."}

  - name: a table that has lost rows alerts until they are back
    interval: 1m
    input_series:
      - series: 'crosstap_ship_missing_blocks{job="crosstap-ship", instance="a"}'
        values: 0x2 3x9 0x5
    alert_rule_test:
      - alertname: CrosstapTableLostRows
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: crosstap-ship, instance: a, severity: warning}
            exp_annotations: {summary: "The table of the shipper at a has lost or doubled rows. The shipper's log says what to do."}
      - alertname: CrosstapTableLostRows
        eval_time: 15m

  - name: an alert lasts while no leader is scraped, and ends with its cause
    interval: 15s
    input_series:
      - series: 'crosstap_cluster_member_up{job="crosstap", instance="a", node="c"}'
        values: 0x11 stale
      - series: 'crosstap_cluster_member_up{job="crosstap", instance="b", node="c"}'
        values: _x14 0x5 1x10
    alert_rule_test:
      - alertname: CrosstapNodeDown
        eval_time: 3m15s
        exp_alerts: &node_down
          - exp_labels: {job: crosstap, node: c, severity: warning}
            exp_annotations: {summary: The cluster is going on without node c.}
      - {alertname: CrosstapNodeDown, eval_time: 4m, exp_alerts: *node_down}
      - {alertname: CrosstapNodeDown, eval_time: 5m15s}
