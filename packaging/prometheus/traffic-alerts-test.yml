# promtool test rules packaging/prometheus/traffic-alerts-test.yml
# Each value is one minute's. A test without exp_alerts expects silence.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: one minute of 2% loss fires, a few segments do not, and a dead link is one alert
    interval: 1m
    input_series:
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: -40+60x20
      - series: 'crosstap_traffic_link_loss_ratio{job="crosstap-console", instance="c:8470", link="a>b"}'
        values: 0.017 0.02 0.5 0
      - series: 'crosstap_traffic_link_lost_segments{job="crosstap-console", instance="c:8470", link="a>b"}'
        values: 170 200 200 0
      - series: 'crosstap_traffic_link_segments{job="crosstap-console", instance="c:8470", link="a>b"}'
        values: 10000 10000 400 10000
      - series: 'crosstap_traffic_link_dead{job="crosstap-console", instance="c:8470", link="a>b"}'
        values: 0 0 1 stale
      - series: 'crosstap_traffic_link_loss_ratio{job="crosstap-console", instance="c:8470", link="c>d"}'
        values: 0.1x3
      - series: 'crosstap_traffic_link_lost_segments{job="crosstap-console", instance="c:8470", link="c>d"}'
        values: 3x3
      - series: 'crosstap_traffic_link_segments{job="crosstap-console", instance="c:8470", link="c>d"}'
        values: 30x3
    alert_rule_test:
      - {alertname: CrosstapLinkLoss, eval_time: 45s}
      - alertname: CrosstapLinkLoss
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", link: a>b}
            exp_annotations:
              summary: Link a>b lost 2% of its segments in a minute.
              console: http://c:8470/?view=links&link=a%3Eb&range=15m
      - {alertname: CrosstapLinkDead, eval_time: 1m}
      - {alertname: CrosstapLinkLoss, eval_time: 2m}
      - alertname: CrosstapLinkDead
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, job: crosstap-console, instance: "c:8470", link: a>b}
            exp_annotations:
              summary: Link a>b has dropped everything.
              console: http://c:8470/?view=links&link=a%3Eb&range=15m
      - {alertname: CrosstapLinkDead, eval_time: 3m}

  - name: loss in a system or a group fires, unless it is one burst, one minute, or what a missing tap has left
    interval: 1m
    input_series:
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: -40+60x20
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="asn", asn="64500"}'
        values: 1x15
      - series: 'crosstap_traffic_established_packets{job="crosstap-console", instance="c:8470", by="asn", asn="64500"}'
        values: 100000x15
      - series: 'crosstap_traffic_retransmissions{job="crosstap-console", instance="c:8470", by="asn", asn="64500"}'
        values: 200x10 2000x4
      - series: 'crosstap_traffic_retransmitted_ratio{job="crosstap-console", instance="c:8470", by="asn", asn="64500"}'
        values: 0.002x10 0.02x4
      - series: 'crosstap_traffic_retransmissions_deviation{job="crosstap-console", instance="c:8470", by="asn", asn="64500"}'
        values: 30x10 100x4
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="group", group="beside-a-gap"}'
        values: 1x10 0x4
      - series: 'crosstap_traffic_established_packets{job="crosstap-console", instance="c:8470", by="group", group="beside-a-gap"}'
        values: 100000x15
      - series: 'crosstap_traffic_retransmissions{job="crosstap-console", instance="c:8470", by="group", group="beside-a-gap"}'
        values: 200x10 2000x4
      - series: 'crosstap_traffic_retransmitted_ratio{job="crosstap-console", instance="c:8470", by="group", group="beside-a-gap"}'
        values: 0.002x10 0.02x4
      - series: 'crosstap_traffic_retransmissions_deviation{job="crosstap-console", instance="c:8470", by="group", group="beside-a-gap"}'
        values: 30x10 100x4
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="group", group="one-burst"}'
        values: 1x15
      - series: 'crosstap_traffic_established_packets{job="crosstap-console", instance="c:8470", by="group", group="one-burst"}'
        values: 100000x15
      - series: 'crosstap_traffic_retransmissions{job="crosstap-console", instance="c:8470", by="group", group="one-burst"}'
        values: 200x10 2000x4
      - series: 'crosstap_traffic_retransmitted_ratio{job="crosstap-console", instance="c:8470", by="group", group="one-burst"}'
        values: 0.002x10 0.02x4
      - series: 'crosstap_traffic_retransmissions_deviation{job="crosstap-console", instance="c:8470", by="group", group="one-burst"}'
        values: 30x10 1800x4
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="group", group="one-minute"}'
        values: 1x15
      - series: 'crosstap_traffic_established_packets{job="crosstap-console", instance="c:8470", by="group", group="one-minute"}'
        values: 100000x15
      - series: 'crosstap_traffic_retransmissions{job="crosstap-console", instance="c:8470", by="group", group="one-minute"}'
        values: 200x10 2000 200x3
      - series: 'crosstap_traffic_retransmitted_ratio{job="crosstap-console", instance="c:8470", by="group", group="one-minute"}'
        values: 0.002x10 0.02 0.002x3
      - series: 'crosstap_traffic_retransmissions_deviation{job="crosstap-console", instance="c:8470", by="group", group="one-minute"}'
        values: 30x10 100 30x3
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="group", group="hidden"}'
        values: 1x10 0x4
      - series: 'crosstap_traffic_established_packets{job="crosstap-console", instance="c:8470", by="group", group="hidden"}'
        values: 100000x10 10000x4
      - series: 'crosstap_traffic_retransmissions{job="crosstap-console", instance="c:8470", by="group", group="hidden"}'
        values: 200x15
      - series: 'crosstap_traffic_retransmitted_ratio{job="crosstap-console", instance="c:8470", by="group", group="hidden"}'
        values: 0.002x10 0.02x4
      - series: 'crosstap_traffic_retransmissions_deviation{job="crosstap-console", instance="c:8470", by="group", group="hidden"}'
        values: 30x15
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="group", group="always-lossy"}'
        values: 1x15
      - series: 'crosstap_traffic_established_packets{job="crosstap-console", instance="c:8470", by="group", group="always-lossy"}'
        values: 100000x15
      - series: 'crosstap_traffic_retransmissions{job="crosstap-console", instance="c:8470", by="group", group="always-lossy"}'
        values: 2000x15
      - series: 'crosstap_traffic_retransmitted_ratio{job="crosstap-console", instance="c:8470", by="group", group="always-lossy"}'
        values: 0.02x15
      - series: 'crosstap_traffic_retransmissions_deviation{job="crosstap-console", instance="c:8470", by="group", group="always-lossy"}'
        values: 100x15
    alert_rule_test:
      - {alertname: CrosstapLossRise, eval_time: 12m15s}
      - alertname: CrosstapLossRise
        eval_time: 12m45s
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", by: asn, asn: "64500"}
            exp_annotations:
              summary: AS64500 retransmits 2% of its packets, over twice the usual share.
              console: http://c:8470/?view=changes&range=15m
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", by: group, group: beside-a-gap}
            exp_annotations:
              summary: Group beside-a-gap retransmits 2% of its packets, over twice the usual share.
              console: http://c:8470/?view=changes&range=15m

  - name: a NAT that drops 5% of its SYNs fires, and one that drops 1% does not
    interval: 1m
    input_series:
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: -40+60x20
      - series: 'crosstap_traffic_link_syns{job="crosstap-console", instance="c:8470", link="a>b"}'
        values: 3000x3
      - series: 'crosstap_traffic_link_dropped_syns{job="crosstap-console", instance="c:8470", link="a>b"}'
        values: 30 150
    alert_rule_test:
      - {alertname: CrosstapNatDropsSyns, eval_time: 45s}
      - alertname: CrosstapNatDropsSyns
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", link: a>b}
            exp_annotations:
              summary: The NAT on a>b dropped 5% of its SYNs in a minute. It may be out of ports.
              console: http://c:8470/?view=links&link=a%3Eb&range=15m

  - name: more customers are quiet, and a flood fires
    interval: 1m
    input_series:
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: -40+60x20
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 1x10
      - series: 'crosstap_traffic_attempts{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 100000x5 300000 200000
      - series: 'crosstap_traffic_failed_attempts{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 10000x5 30000 110000
      - series: 'crosstap_traffic_established_ratio{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 0.9x6 0.45
    alert_rule_test:
      - {alertname: CrosstapSynFlood, eval_time: 6m45s}
      - {alertname: CrosstapHandshakesFailing, eval_time: 6m45s}
      - {alertname: CrosstapHandshakesFailing, eval_time: 7m}
      - alertname: CrosstapSynFlood
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", by: tap, tap: e}
            exp_annotations:
              summary: 110k attempts to connect failed in a minute at e, as in a SYN flood.
              console: http://c:8470/?view=overview&tap=e&range=15m

  - name: a flood that shows in the total fires one alert
    interval: 1m
    input_series:
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: -40+60x20
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="total"}'
        values: 1x10
      - series: 'crosstap_traffic_attempts{job="crosstap-console", instance="c:8470", by="total"}'
        values: 100000x5 200000
      - series: 'crosstap_traffic_failed_attempts{job="crosstap-console", instance="c:8470", by="total"}'
        values: 10000x5 110000
      - series: 'crosstap_traffic_established_ratio{job="crosstap-console", instance="c:8470", by="total"}'
        values: 0.9x5 0.45
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 1x10
      - series: 'crosstap_traffic_attempts{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 100000x5 200000
      - series: 'crosstap_traffic_failed_attempts{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 10000x5 110000
      - series: 'crosstap_traffic_established_ratio{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 0.9x5 0.45
    alert_rule_test:
      - {alertname: CrosstapHandshakesFailing, eval_time: 6m}
      - alertname: CrosstapSynFlood
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", by: total}
            exp_annotations:
              summary: 110k attempts to connect failed in a minute at all taps, as in a SYN flood.
              console: http://c:8470/?view=overview&range=15m

  - name: a first minute that was watched in part is not the usual one, and a great flood needs none
    interval: 1m
    input_series:
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: -40+60x20
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="total"}'
        values: 0 1 1 0
      - series: 'crosstap_traffic_attempts{job="crosstap-console", instance="c:8470", by="total"}'
        values: 1000 100000 100000 1000000
      - series: 'crosstap_traffic_failed_attempts{job="crosstap-console", instance="c:8470", by="total"}'
        values: 100 91000 91000 991000
      - series: 'crosstap_traffic_established_ratio{job="crosstap-console", instance="c:8470", by="total"}'
        values: 0.9 0.09 0.09 0.009
    alert_rule_test:
      - {alertname: CrosstapSynFlood, eval_time: 1m45s}
      - {alertname: CrosstapHandshakesFailing, eval_time: 2m45s}
      - alertname: CrosstapSynFlood
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", by: total}
            exp_annotations:
              summary: 991k attempts to connect failed in a minute at all taps, as in a SYN flood.
              console: http://c:8470/?view=overview&range=15m

  - name: handshakes fail, but not by chance at a quiet tap or in a minute that is not whole
    interval: 1m
    input_series:
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: -40+60x20
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 1x6 0 1
      - series: 'crosstap_traffic_attempts{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 1000x5 10 1000 1000
      - series: 'crosstap_traffic_failed_attempts{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 100x5 7 600 600
      - series: 'crosstap_traffic_established_ratio{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 0.9x5 0.3 0.4 0.4
    alert_rule_test:
      - {alertname: CrosstapHandshakesFailing, eval_time: 6m45s}
      - {alertname: CrosstapHandshakesFailing, eval_time: 7m45s}
      - {alertname: CrosstapSynFlood, eval_time: 8m}
      - alertname: CrosstapHandshakesFailing
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", by: tap, tap: e}
            exp_annotations:
              summary: Only 40% of attempts to connect succeed at e, far fewer than usual.
              console: http://c:8470/?view=overview&tap=e&range=15m

  - name: round trips and routes must change for two minutes, and an unknown share is no change
    interval: 1m
    input_series:
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: -40+60x20
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 1x14
      - series: 'crosstap_traffic_established_packets{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 5000x14
      - series: 'crosstap_traffic_answered_connections{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 500x14
      - series: 'crosstap_traffic_rtt_mean_seconds{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 0.03x5 0.09 0.03x4 0.09 0.09
      - series: 'crosstap_traffic_asymmetric_ratio{job="crosstap-console", instance="c:8470", by="tap", tap="e"}'
        values: 0.5x5 0.9 0.5 stale _ _ 0.5 0.25 0.25
    alert_rule_test:
      - {alertname: CrosstapRttRise, eval_time: 7m30s}
      - {alertname: CrosstapAsymmetryChanged, eval_time: 7m30s}
      - {alertname: CrosstapAsymmetryChanged, eval_time: 10m45s}
      - alertname: CrosstapRttRise
        eval_time: 13m30s
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", by: tap, tap: e}
            exp_annotations:
              summary: Round trips at e have risen to 90ms.
              console: http://c:8470/?view=overview&tap=e&range=15m
      - alertname: CrosstapAsymmetryChanged
        eval_time: 13m30s
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", by: tap, tap: e}
            exp_annotations:
              summary: Routes have changed at e, where 25% of new connections are now asymmetric.
              console: http://c:8470/?view=overview&tap=e&range=15m

  - name: old figures fire only the alert that says so
    interval: 1m
    input_series:
      - series: 'up{job="crosstap-console", instance="c:8470"}'
        values: 1x10
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: -40 20 80x8
      - series: 'crosstap_traffic_link_dead{job="crosstap-console", instance="c:8470", link="a>b"}'
        values: 1x10
    alert_rule_test:
      - {alertname: CrosstapTrafficFiguresStale, eval_time: 6m}
      - {alertname: CrosstapLinkDead, eval_time: 5m}
      - alertname: CrosstapTrafficFiguresStale
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470"}
            exp_annotations:
              summary: The console at c:8470 has no recent traffic figures, so no traffic alert can fire.
              console: http://c:8470/?view=health&range=15m

  - name: figures that a wrong clock dated ahead fire no alert
    interval: 1m
    input_series:
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: 900x5
      - series: 'crosstap_traffic_link_dead{job="crosstap-console", instance="c:8470", link="a>b"}'
        values: 1x5
    alert_rule_test:
      - {alertname: CrosstapLinkDead, eval_time: 4m}

  - name: a console that cannot be scraped is stale, is no node, and is linked to by its own label
    interval: 1m
    input_series:
      - series: 'up{job="crosstap-console", instance="c:8470", console="https://tcp.example"}'
        values: 0x5
    alert_rule_test:
      - {alertname: CrosstapNoLeader, eval_time: 3m}
      - {alertname: CrosstapNodeUnreachable, eval_time: 3m}
      - alertname: CrosstapTrafficFiguresStale
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", console: "https://tcp.example"}
            exp_annotations:
              summary: The console at c:8470 has no recent traffic figures, so no traffic alert can fire.
              console: https://tcp.example/?view=health&range=15m

  - name: more attempts with an unknown share are no flood, unless they cause evictions and most of the rest fail
    interval: 1m
    input_series:
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: -40+60x20
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="total"}'
        values: 1x5 0 0 0
      - series: 'crosstap_traffic_attempts{job="crosstap-console", instance="c:8470", by="total"}'
        values: 100000x5 300000x2
      - series: 'crosstap_traffic_failed_attempts{job="crosstap-console", instance="c:8470", by="total"}'
        values: 50000x5 150000 150000 280000
      - series: 'crosstap_traffic_established_ratio{job="crosstap-console", instance="c:8470", by="total"}'
        values: 0.5x5 stale
      - series: 'crosstap_cluster_evicted_records_total{job="crosstap", instance="a"}'
        values: 0x6 100000 200000
    alert_rule_test:
      - {alertname: CrosstapSynFlood, eval_time: 6m45s}
      - {alertname: CrosstapSynFlood, eval_time: 7m45s}
      - alertname: CrosstapSynFlood
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", by: total}
            exp_annotations:
              summary: 280k attempts to connect failed in a minute at all taps, as in a SYN flood.
              console: http://c:8470/?view=overview&range=15m

  - name: a flood that is all evicted is one, and evicted transfers are none
    interval: 1m
    input_series:
      - series: 'crosstap_traffic_minute_end_seconds{job="crosstap-console", instance="c:8470"}'
        values: -40+60x20
      - series: 'crosstap_traffic_whole{job="crosstap-console", instance="c:8470", by="total"}'
        values: 0x3
      - series: 'crosstap_traffic_attempts{job="crosstap-console", instance="c:8470", by="total"}'
        values: 87 87 500000 87
      - series: 'crosstap_traffic_left_out_connections{job="crosstap-console", instance="c:8470", by="total"}'
        values: 1000000x3
      - series: 'crosstap_traffic_left_out_packets{job="crosstap-console", instance="c:8470", by="total"}'
        values: 50000000 50000000 2000000 2000000
      - series: 'crosstap_cluster_evicted_records_total{job="crosstap", instance="a"}'
        values: 0+1000000x3
    alert_rule_test:
      - {alertname: CrosstapSynFlood, eval_time: 1m45s}
      - {alertname: CrosstapSynFlood, eval_time: 2m45s}
      - alertname: CrosstapSynFlood
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, job: crosstap-console, instance: "c:8470", by: total}
            exp_annotations:
              summary: 1M attempts to connect failed in a minute at all taps, as in a SYN flood.
              console: http://c:8470/?view=overview&range=15m
