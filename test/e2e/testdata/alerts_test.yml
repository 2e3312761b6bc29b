rule_files: [../../../deploy/alerts.yml]
tests:
  - name: a bridge finds a rollback before its first scrape
    interval: 1m
    input_series:
      - { series: 'shardline_rollback_signs_total{by="mark", shard="0", instance="b1"}', values: "_x5 1x90" }
    alert_rule_test:
      - alertname: ShardlineShardRolledBack
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: page, by: mark, shard: "0", instance: b1 }
            exp_annotations: { summary: Shard 0 has lost saved messages that it fed b1. }
      - { alertname: ShardlineShardRolledBack, eval_time: 80m }
  - name: a backup restarts again and again
    interval: 1m
    input_series:
      - { series: 'up{job="shardline-backup", instance="keep"}', values: "1 1 0 1 1 0 1 1 0 1 1 0 1 1" }
      - series: 'shardline_backup_lag_seconds{job="shardline-backup", instance="keep", shard="0"}'
        values: "Inf Inf stale Inf Inf stale Inf Inf stale Inf Inf stale Inf Inf"
    alert_rule_test:
      - alertname: ShardlineBackupLags
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: keep }
            exp_annotations: { summary: The following backup at keep is down or behind. Its log says why. }
  - name: a damaged backup catches up between its exits, and a sound one restarts once
    interval: 1m
    input_series:
      - { series: 'process_start_time_seconds{job="shardline-backup", instance="keep"}', values: "0+60x13" }
      - { series: 'process_start_time_seconds{job="shardline-backup", instance="sound"}', values: "0x5 360x7" }
    alert_rule_test:
      - alertname: ShardlineBackupRestarts
        eval_time: 13m
        exp_alerts:
          - exp_labels: { severity: ticket, job: shardline-backup, instance: keep }
            exp_annotations: { summary: "The following backup at keep keeps restarting, as a damaged one does. Its log says why." }
  - name: a large backup meets its damage every four hours, until it is replaced
    interval: 4m
    input_series:
      - series: 'process_start_time_seconds{job="shardline-backup", instance="keep"}'
        values: "0x59 14400x59 28800x59 43200x59 57600x120"
    alert_rule_test:
      - alertname: ShardlineBackupRestarts
        eval_time: 17h
        exp_alerts:
          - exp_labels: { severity: ticket, job: shardline-backup, instance: keep }
            exp_annotations: { summary: "The following backup at keep keeps restarting, as a damaged one does. Its log says why." }
      - { alertname: ShardlineBackupRestarts, eval_time: 23h }
  - name: a bridge returns after two hours with proof of a rollback
    interval: 1m
    input_series:
      - { series: 'shardline_rollback_signs_total{by="mark", shard="0", instance="b1"}', values: "0x5 _x120 1x90" }
    alert_rule_test:
      - alertname: ShardlineShardRolledBack
        eval_time: 130m
        exp_alerts:
          - exp_labels: { severity: page, by: mark, shard: "0", instance: b1 }
            exp_annotations: { summary: Shard 0 has lost saved messages that it fed b1. }
      - { alertname: ShardlineShardRolledBack, eval_time: 200m }
  - name: two bridges have stranded posts until they are recovered
    interval: 1m
    input_series:
      - { series: 'shardline_stranded_posts{shard="2", instance="b1"}', values: "0 7 7 0" }
      - { series: 'shardline_stranded_posts{shard="2", instance="b2"}', values: "0 0 9 0" }
    alert_rule_test:
      - alertname: ShardlinePostsStranded
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: page, shard: "2" }
            exp_annotations: { summary: "Readers of shard 2 miss saved posts that a bridge has kept. Run shardline network recover 2." }
      - { alertname: ShardlinePostsStranded, eval_time: 3m }
  - name: one gateway is down, and then the other is not ready
    interval: 1m
    input_series:
      - { series: 'up{job="shardline-gateway", instance="g1"}', values: "0x9" }
      - { series: 'up{job="shardline-gateway", instance="g2"}', values: "1x9" }
      - { series: 'shardline_gateway_ready{job="shardline-gateway", instance="g2"}', values: "1x6 0x2" }
    alert_rule_test:
      - { alertname: ShardlineNoGatewayIsReady, eval_time: 6m }
      - alertname: ShardlineGatewayDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: ticket, job: shardline-gateway, instance: g1 }
            exp_annotations: { summary: The gateway g1 is down or not ready. Its /readyz says what it waits for. }
      - alertname: ShardlineNoGatewayIsReady
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: No gateway takes phones and browsers. Their /readyz and logs say why. }
