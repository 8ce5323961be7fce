# Scrape each cluster's nodes as one job whose name starts with "crosstap", and its console as one whose name also
# has "console" in it. The name of the shippers' job has "ship" in it.
#
# Only the leader exports crosstap_cluster_* and crosstap_tap_*. The rules drop the instance with `max by`
# before anything else, so that a change of leader neither repeats an alert nor hides an increase.
groups:
  - name: crosstap
    rules:
      # The leader's series are absent until its successor is scraped. For up to a minute, alerts then stay as they were.
      - record: crosstap:held_alerts
        expr: >
          max by (job, alertname, node, tap) (ALERTS)
          and on (job) last_over_time(crosstap_cluster_member_up[1m])
          unless on (job) crosstap_cluster_member_up

      - alert: CrosstapNoLeader
        expr: max by (job) (up{job=~"crosstap.*", job!~".*(console|ship).*"}) unless max by (job) (crosstap_node_leader) == 1
        for: 20s
        labels: {severity: critical}
        annotations:
          summary: No node of {{ $labels.job }} leads, so nothing is acknowledged or exported.

      - alert: CrosstapNodeUnreachable
        expr: up{job=~"crosstap.*", job!~".*(console|ship).*"} == 0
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
        expr: >
          max by (job, node) (crosstap_cluster_member_up) == 0
          or max by (job, node) (crosstap:held_alerts{alertname="CrosstapNodeDown"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The cluster is going on without node {{ $labels.node }}.

      - alert: CrosstapCommitsStalled
        expr: >
          changes(max by (job) (crosstap_cluster_committed_seconds)[1m:10s]) == 0
          and on (job) count by (job) (crosstap_tap_state{state="live"})
          or max by (job) (crosstap:held_alerts{alertname="CrosstapCommitsStalled"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Taps are live, but some shard has committed nothing for a minute.

      - alert: CrosstapDataUnreadable
        expr: >
          max by (job) (crosstap_cluster_unreadable_shards + crosstap_cluster_unreadable_files) > 0
          or max by (job) (crosstap:held_alerts{alertname="CrosstapDataUnreadable"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Both copies of a shard's state or of an unpublished file are out of reach.

      - alert: CrosstapShardStopped
        expr: >
          max by (job) (crosstap_cluster_stopped_shards) > 0
          or max by (job) (crosstap:held_alerts{alertname="CrosstapShardStopped"})
        labels: {severity: critical}
        annotations:
          summary: A panic or a hang has stopped a shard, which refuses its packets. See crosstap status.

      - alert: CrosstapShardsPaused
        expr: >
          max by (job) (crosstap_cluster_paused_shards) > 0
          or max by (job) (crosstap:held_alerts{alertname="CrosstapShardsPaused"})
        labels: {severity: critical}
        annotations:
          summary: The nodes cannot carry all the traffic, so some shards are paused. Add nodes, or widen their links.

      - alert: CrosstapTimeAhead
        expr: >
          max by (job) (crosstap_cluster_time_ahead_seconds) > 0
          or max by (job) (crosstap:held_alerts{alertname="CrosstapTimeAhead"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The cluster's time is in the future, so it refuses live packets. See crosstap status.

      - alert: CrosstapNodeClockWrong
        expr: >
          max by (job, node) (crosstap_cluster_member_clock_error_seconds) != 0
          or max by (job, node) (crosstap:held_alerts{alertname="CrosstapNodeClockWrong"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The clock of node {{ $labels.node }} is outvoted. A second wrong clock may not be.

      - alert: CrosstapTapClockWrong
        expr: >
          max by (job, tap) (abs(crosstap_tap_clock_offset_seconds) - crosstap_tap_clock_error_seconds) > 0.01
          or max by (job, tap) (crosstap:held_alerts{alertname="CrosstapTapClockWrong"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The clock of tap {{ $labels.tap }} is over 10 ms off the others. See crosstap status, and check its NTP or PTP.

      - alert: CrosstapCopiesMissing
        expr: >
          max by (job) (crosstap_cluster_pieces_short_of_copies) > 0
          or max by (job) (crosstap:held_alerts{alertname="CrosstapCopiesMissing"})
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
          or max by (job) (crosstap:held_alerts{alertname="CrosstapSinkBehind"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Records are piling up in the outbox. Check the sink.

      - alert: CrosstapRecordsOverdue
        expr: >
          max by (job) (crosstap_cluster_overdue_records) > 0
          or max by (job) (crosstap:held_alerts{alertname="CrosstapRecordsOverdue"})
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
        expr: >
          max by (job, tap) (crosstap_tap_state{state=~"missing|awaited|silent"})
          or max by (job, tap) (crosstap:held_alerts{alertname="CrosstapTapMissing"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Tap {{ $labels.tap }} is not feeding. Reports go on with the other taps once it is given up on. Retire it only if it is gone for good.

      - alert: CrosstapTapRefused
        expr: >
          max by (job, tap) (crosstap_tap_all_refused) == 1
          or max by (job, tap) (crosstap:held_alerts{alertname="CrosstapTapRefused"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Tap {{ $labels.tap }} is running, but none of its packets is counted.

      - alert: CrosstapSpoolFull
        expr: >
          max by (job, tap) (crosstap_tap_spool_full) == 1
          or increase(max by (job, tap) (crosstap_tap_unspooled_packets_total)[10m:15s]) > 0
          or max by (job, tap) (crosstap:held_alerts{alertname="CrosstapSpoolFull"})
        labels: {severity: critical}
        annotations:
          summary: The spool of tap {{ $labels.tap }} cannot keep the packets that are not counted.

      - alert: CrosstapCertificateExpiring
        expr: min by (job) (min_over_time(crosstap_cluster_certificate_left_seconds[5m])) < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate expires within 60 days. crosstap status says which to renew.

      - alert: CrosstapCertificateNearlyExpired
        expr: min by (job) (min_over_time(crosstap_cluster_certificate_left_seconds[5m])) < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: A certificate has under 7 days left, and then opens no link. crosstap status says which to renew.

      - alert: CrosstapTapLagging
        expr: >
          max by (job, tap) (crosstap_tap_lag_seconds) > 5
          and on (job, tap) crosstap_tap_state{state="live"}
          or max by (job, tap) (crosstap:held_alerts{alertname="CrosstapTapLagging"})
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

  - name: crosstap-ship
    rules:
      - alert: CrosstapRetentionFailing
        expr: max by (job) (crosstap_cluster_retention_failing) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The leader cannot delete expired files, so the sink grows. Its log says why.

      - alert: CrosstapShipperStuck
        expr: >
          up{job=~"crosstap.*ship.*"} == 0 or crosstap_ship_unreadable_files > 0
          or increase(crosstap_ship_failures_total[3m]) > 0 and increase(crosstap_ship_records_total[3m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The shipper at {{ $labels.instance }} is down or cannot deliver some files, which retention therefore spares.

      - alert: CrosstapTableLostRows
        expr: crosstap_ship_missing_blocks > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The table of the shipper at {{ $labels.instance }} has lost or doubled rows. The shipper's log says what to do.

  # The network's own figures, from the console. Each is of one finished minute, and is absent if it is unknown.
  # Most alerts compare it with the usual one: the median of the last hour's whole minutes.
  - name: crosstap-traffic
    interval: 5s
    rules:
      - record: crosstap:traffic_fresh
        expr: abs(time() - crosstap_traffic_minute_end_seconds) < 180

      # The rows that are watched. Add "site", "group" or "asn" to be alerted for those too.
      - record: crosstap:traffic_watched
        expr: crosstap_traffic_whole{by=~"total|tap"} and on (job, instance) crosstap:traffic_fresh

      # With those of paused shards.
      - record: crosstap:traffic_attempts:estimated
        expr: >
          crosstap_traffic_attempts / on (job, instance) group_left crosstap_traffic_sampled_ratio
          or crosstap_traffic_attempts

      - record: crosstap:traffic_attempts:whole
        expr: crosstap:traffic_attempts:estimated and crosstap:traffic_watched == 1

      - record: crosstap:traffic_established_ratio:whole
        expr: crosstap_traffic_established_ratio and crosstap:traffic_watched == 1

      - record: crosstap:traffic_rtt_mean_seconds:whole
        expr: >
          crosstap_traffic_rtt_mean_seconds and crosstap:traffic_watched == 1
          and crosstap_traffic_established_packets >= 1000

      - record: crosstap:traffic_asymmetric_ratio:whole
        expr: >
          crosstap_traffic_asymmetric_ratio and crosstap:traffic_watched == 1
          and crosstap_traffic_answered_connections >= 200

      - record: crosstap:traffic_attempts:usual
        expr: quantile_over_time(0.5, crosstap:traffic_attempts:whole[1h] offset 1m)

      - record: crosstap:traffic_established_ratio:usual
        expr: quantile_over_time(0.5, crosstap:traffic_established_ratio:whole[1h] offset 1m)

      - record: crosstap:traffic_rtt_mean_seconds:usual
        expr: quantile_over_time(0.5, crosstap:traffic_rtt_mean_seconds:whole[1h] offset 1m)

      - record: crosstap:traffic_asymmetric_ratio:usual
        expr: quantile_over_time(0.5, crosstap:traffic_asymmetric_ratio:whole[1h] offset 1m)

      # Over 1.5%, by three standard deviations. It has no `for`: the figure is a minute's already.
      - alert: CrosstapLinkLoss
        expr: >
          crosstap_traffic_link_loss_ratio > 0.015 + 3 * sqrt(0.015 / crosstap_traffic_link_segments)
          and crosstap_traffic_link_lost_segments >= 20
          and on (job, instance) crosstap:traffic_fresh
          unless crosstap_traffic_link_dead == 1
        labels: {severity: warning}
        annotations:
          summary: Link {{ $labels.link }} lost {{ humanizePercentage $value }} of its segments in a minute.
          console: '{{ or $labels.console (print "http://" $labels.instance) }}/?view=links&link={{ urlquery $labels.link }}&range=15m'

      - record: crosstap:traffic_retransmitted_ratio:watched
        expr: crosstap_traffic_retransmitted_ratio{by=~"group|asn"} and on (job, instance) crosstap:traffic_fresh

      - record: crosstap:traffic_retransmitted_ratio:usual
        expr: quantile_over_time(0.5, crosstap:traffic_retransmitted_ratio:watched[1h] offset 1m)

      # Twice the usual share and half a point more, by three standard deviations, in two minutes running. A missing tap can
      # raise the share only by hiding much of the row's traffic.
      - alert: CrosstapLossRise
        expr: >
          crosstap:traffic_retransmitted_ratio:watched > 2 * crosstap:traffic_retransmitted_ratio:usual
          and crosstap:traffic_retransmitted_ratio:watched > crosstap:traffic_retransmitted_ratio:usual + 0.005
          and crosstap_traffic_retransmissions - crosstap:traffic_retransmitted_ratio:usual * crosstap_traffic_established_packets
            > clamp_min(3 * crosstap_traffic_retransmissions_deviation, 20)
          and (
            crosstap_traffic_whole == 1
            or crosstap_traffic_established_packets
              > 0.6 * quantile_over_time(0.5, crosstap_traffic_established_packets{by=~"group|asn"}[1h] offset 1m)
          )
        for: 90s
        labels: {severity: warning}
        annotations:
          summary: '{{ with $labels.asn }}AS{{ . }}{{ else }}Group {{ $labels.group }}{{ end }} retransmits {{ humanizePercentage $value }} of its packets, over twice the usual share.'
          console: '{{ or $labels.console (print "http://" $labels.instance) }}/?view=changes&range=15m'

      - alert: CrosstapNatDropsSyns
        expr: >
          crosstap_traffic_link_dropped_syns / crosstap_traffic_link_syns > 0.015 + 3 * sqrt(0.015 / crosstap_traffic_link_syns)
          and crosstap_traffic_link_dropped_syns >= 20
          and on (job, instance) crosstap:traffic_fresh
        labels: {severity: warning}
        annotations:
          summary: The NAT on {{ $labels.link }} dropped {{ humanizePercentage $value }} of its SYNs in a minute. It may be out of ports.
          console: '{{ or $labels.console (print "http://" $labels.instance) }}/?view=links&link={{ urlquery $labels.link }}&range=15m'

      - alert: CrosstapLinkDead
        expr: crosstap_traffic_link_dead == 1 and on (job, instance) crosstap:traffic_fresh
        labels: {severity: critical}
        annotations:
          summary: Link {{ $labels.link }} has dropped everything.
          console: '{{ or $labels.console (print "http://" $labels.instance) }}/?view=links&link={{ urlquery $labels.link }}&range=15m'

      # The share that succeeds. A flood's evictions make it unknown, but they take mostly failed attempts, so the share among
      # the rest is then too high if anything. What a tap's gap leaves can err either way.
      - record: crosstap:traffic_established_ratio:at_most
        expr: >
          crosstap_traffic_established_ratio
          or (1 - crosstap_traffic_failed_attempts / crosstap_traffic_attempts)
            and on () increase(max by (job) (crosstap_cluster_evicted_records_total)[3m:15s]) > 0

      # More customers raise the attempts too, but do not lower the share that succeeds.
      # The second case needs no usual figure, so it holds from the first minute and through a long flood.
      # The third is the second for a flood that is evicted, and so left out. It shows by having no more packets than handshakes do.
      - record: crosstap:traffic_failed_attempts:flooded
        expr: >
          crosstap_traffic_failed_attempts >= 3000 and crosstap:traffic_watched
          and (
            crosstap:traffic_attempts:estimated > 1.5 * crosstap:traffic_attempts:usual
              and crosstap:traffic_established_ratio:at_most < 0.7 * crosstap:traffic_established_ratio:usual
            or crosstap_traffic_established_ratio{by="total"} < 0.02
          )
          or crosstap_traffic_left_out_connections{by="total"} >= 3000 and crosstap:traffic_watched
            and crosstap_traffic_left_out_packets < 8 * crosstap_traffic_left_out_connections
            and on () increase(max by (job) (crosstap_cluster_evicted_records_total)[3m:15s]) >= 3000
            unless (crosstap_traffic_attempts - crosstap_traffic_failed_attempts or crosstap_traffic_attempts)
              >= 0.02 * (crosstap_traffic_attempts + crosstap_traffic_left_out_connections)

      # A flood that shows in the total is one alert, however many taps it passes.
      - alert: CrosstapSynFlood
        expr: >
          crosstap:traffic_failed_attempts:flooded{by="total"}
          or on (job, instance) crosstap:traffic_failed_attempts:flooded
        labels: {severity: warning}
        annotations:
          summary: '{{ humanize $value }} attempts to connect failed in a minute at {{ or $labels.tap $labels.site $labels.group $labels.asn "all taps" }}, as in a SYN flood.'
          console: '{{ or $labels.console (print "http://" $labels.instance) }}/?view=overview{{ with index $labels $labels.by }}&{{ $labels.by }}={{ urlquery . }}{{ end }}&range=15m'

      # The shortfall must be 20 connections and five standard deviations, so that a quiet tap's chance is no alert.
      - alert: CrosstapHandshakesFailing
        expr: >
          crosstap:traffic_established_ratio:whole < 0.7 * crosstap:traffic_established_ratio:usual
          and crosstap_traffic_attempts * (crosstap:traffic_established_ratio:usual - crosstap_traffic_established_ratio)
            > clamp_min(5 * sqrt(crosstap_traffic_attempts * crosstap:traffic_established_ratio:usual
              * (1 - crosstap:traffic_established_ratio:usual)), 20)
          unless crosstap:traffic_failed_attempts:flooded
        labels: {severity: warning}
        annotations:
          summary: Only {{ humanizePercentage $value }} of attempts to connect succeed at {{ or $labels.tap $labels.site $labels.group $labels.asn "all taps" }}, far fewer than usual.
          console: '{{ or $labels.console (print "http://" $labels.instance) }}/?view=overview{{ with index $labels $labels.by }}&{{ $labels.by }}={{ urlquery . }}{{ end }}&range=15m'

      # This `for` and the next wait for a second minute.
      - alert: CrosstapRttRise
        expr: >
          crosstap:traffic_rtt_mean_seconds:whole > 1.5 * crosstap:traffic_rtt_mean_seconds:usual
          and crosstap:traffic_rtt_mean_seconds:whole > crosstap:traffic_rtt_mean_seconds:usual + 0.01
        for: 90s
        labels: {severity: warning}
        annotations:
          summary: Round trips at {{ or $labels.tap $labels.site $labels.group $labels.asn "all taps" }} have risen to {{ humanizeDuration $value }}.
          console: '{{ or $labels.console (print "http://" $labels.instance) }}/?view=overview{{ with index $labels $labels.by }}&{{ $labels.by }}={{ urlquery . }}{{ end }}&range=15m'

      - alert: CrosstapAsymmetryChanged
        expr: >
          crosstap:traffic_asymmetric_ratio:whole
          and abs(crosstap:traffic_asymmetric_ratio:whole - crosstap:traffic_asymmetric_ratio:usual) > 0.2
        for: 90s
        labels: {severity: warning}
        annotations:
          summary: Routes have changed at {{ or $labels.tap $labels.site $labels.group $labels.asn "all taps" }}, where {{ humanizePercentage $value }} of new connections are now asymmetric.
          console: '{{ or $labels.console (print "http://" $labels.instance) }}/?view=overview{{ with index $labels $labels.by }}&{{ $labels.by }}={{ urlquery . }}{{ end }}&range=15m'

      # A new cluster's first figures take up to 100 s.
      - alert: CrosstapTrafficFiguresStale
        expr: >
          (up{job=~"crosstap.*console.*"} or up and crosstap_traffic_minute_end_seconds)
          unless crosstap:traffic_fresh
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The console at {{ $labels.instance }} has no recent traffic figures, so no traffic alert can fire.
          console: '{{ or $labels.console (print "http://" $labels.instance) }}/?view=health&range=15m'
