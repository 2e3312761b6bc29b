# Example Prometheus rules. They expect the bridges' admin addresses in a job named "shardline",
# the gateways' in one named "shardline-gateway", and a following backup's in one named "shardline-backup".
# docs/runbooks.md says what to do about each alert.
groups:
  - name: shardline
    rules:
      - alert: ShardlineShardHasNoLeader
        expr: max by (shard) (shardline_group_is_leader) == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "Shard {{ $labels.shard }} saves nothing. See which of its bridges are down with shardline status." }
      - alert: ShardlineBridgeDown
        expr: up{job="shardline"} == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is down. Ask another bridge's /safe-to-stop before you restart it." }
      - alert: ShardlineBridgeNotReady
        expr: shardline_ready == 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is not cleared in all its shards, or has no certificate. Its /readyz says what it waits for." }
      - alert: ShardlineGatewayDown
        expr: up{job="shardline-gateway"} == 0 or shardline_gateway_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The gateway {{ $labels.instance }} is down or not ready. Its /readyz says what it waits for." }
      - alert: ShardlineNoGatewayIsReady
        expr: count(up{job="shardline-gateway"}) unless max(shardline_gateway_ready) == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "No gateway takes phones and browsers. Their /readyz and logs say why." }
      - alert: ShardlineFeedLags
        expr: shardline_feed_lag_seconds > 3
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} gets no news from shard {{ $labels.shard }}, so deliveries may be late." }
      - alert: ShardlineDeliveriesAreLate
        expr: 1 - sum by (instance) (rate(shardline_delivery_lag_seconds_bucket{le=~"5(\\.0)?"}[2m])) / sum by (instance) (rate(shardline_delivery_lag_seconds_count[2m])) > 0.05
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Over 5% of the peers of {{ $labels.instance }} get messages more than 5 s late. shardline status names the busiest channels." }
      - alert: ShardlineShardRolledBack
        # A bridge can find a sign before its first scrape, and then nothing increases.
        expr: >
          increase(shardline_rollback_signs_total{by=~"feed|mark"}[1h]) > 0
          or (shardline_rollback_signs_total{by=~"feed|mark"} > 0
          unless shardline_rollback_signs_total == last_over_time(shardline_rollback_signs_total[1d] offset 1h))
        labels: { severity: page }
        annotations: { summary: "Shard {{ $labels.shard }} has lost saved messages that it fed {{ $labels.instance }}." }
      - alert: ShardlinePostsStranded
        expr: max by (shard) (shardline_stranded_posts) > 0
        labels: { severity: page }
        annotations: { summary: "Readers of shard {{ $labels.shard }} miss saved posts that a bridge has kept. Run shardline network recover {{ $labels.shard }}." }
      - alert: ShardlineCopyNotSifted
        expr: shardline_unsifted_copy > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot yet tell whether it has stranded posts of shard {{ $labels.shard }}. Its log says why." }
      - alert: ShardlinePeersClaimARollback
        expr: sum by (shard) (increase(shardline_rollback_signs_total{by="peer"}[1h])) > 0
        labels: { severity: ticket }
        annotations: { summary: "Peers name messages that shard {{ $labels.shard }} lacks. Its hosts were rolled back, or their cursors are false." }
      - alert: ShardlineDiskLow
        expr: shardline_group_disk_space > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is short of disk. Add space or set a retention." }
      - alert: ShardlineSendsRefused
        expr: >
          sum(rate(shardline_attempts_total{outcome=~"overloaded|disk_full"}[5m]))
          / sum(rate(shardline_attempts_total[5m])) > 0.01
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Over 1% of attempts to send are refused." }
      - alert: ShardlineSendsEndUnknown
        expr: >
          sum(rate(shardline_sends_unknown_total[5m]))
          > 0.001 * sum(rate(shardline_attempts_total{outcome="saved"}[5m]))
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Peers report that over 0.1% of sends end without an answer. Look for slow bridges or links with shardline status." }
      - alert: ShardlineCertificateEndsSoon
        expr: shardline_web_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The certificate of {{ $labels.instance }} ends within 14 days. Renew its files; the bridge needs no restart." }
      - alert: ShardlineCertificateEnds
        expr: shardline_web_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: { severity: page }
        annotations: { summary: "The certificate of {{ $labels.instance }} has ended or ends within 3 days, which shuts browsers and phones out." }
      - alert: ShardlineBackupLags
        expr: count by (instance) (shardline_backup_lag_seconds > 60 or up{job="shardline-backup"} == 0)
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The following backup at {{ $labels.instance }} is down or behind. Its log says why." }
      - alert: ShardlineBackupRestarts
        # A damaged backup can catch up before each exit, and then never lags for long. A large one takes hours to meet its damage again.
        expr: changes(process_start_time_seconds{job="shardline-backup"}[1d]) > 3 and changes(process_start_time_seconds[6h]) > 0
        labels: { severity: ticket }
        annotations: { summary: "The following backup at {{ $labels.instance }} keeps restarting, as a damaged one does. Its log says why." }
      - alert: ShardlineNetworkNearlyFull
        expr: avg(max by (shard) (shardline_shard_places)) / max(shardline_shard_places_limit) > 0.9
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Over 90% of the shards' places are taken. Raise the cap with shardline network set --shard-peers." }
      - alert: ShardlinePeersLockedOut
        expr: max by (shard) (shardline_shard_locked_out) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Shard {{ $labels.shard }} is full, and peers find no other. Raise the cap with shardline network set --shard-peers." }
      - alert: ShardlineSlowDisk
        expr: histogram_quantile(0.99, rate(shardline_group_log_write_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} takes over 100 ms to sync its log." }
      - alert: ShardlineDamagedData
        expr: shardline_group_damage_total + shardline_group_mended_tables_total > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has found damaged data. Check its disk." }
      - alert: ShardlineHealingBlocked
        expr: max(shardline_healing_blocked) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "No bridge has room for a seat that is vacant or on a full disk. Add a bridge." }
      - alert: ShardlineHealingPaused
        expr: min(shardline_healing_paused) == 1
        for: 10m
        labels: { severity: page }
        annotations: { summary: "Over a quarter of the bridges are down, so their seats stay vacant. See shardline status." }
      - alert: ShardlineLeadersFlap
        expr: increase(shardline_group_leader_changes_total[15m]) > 20
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} sees frequent elections." }
      - alert: ShardlineMapsDiffer
        expr: max(shardline_map_version) != min(shardline_map_version)
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The bridges hold different maps. Run shardline network publish." }
      - alert: ShardlineDescriptorsLow
        expr: process_open_fds{job=~"shardline(-gateway)?"} / process_max_fds > 0.9
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is near its limit of open files." }
