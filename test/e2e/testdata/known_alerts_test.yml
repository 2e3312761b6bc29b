rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 1h
tests:
  - name: a very large backup meets its damage every nine hours
    interval: 4m
    input_series:
      - series: 'process_start_time_seconds{job="shardline-backup", instance="keep"}'
        values: "0x134 32400x134 64800x134 97200x134 129600x30"
    alert_rule_test:
      - alertname: ShardlineBackupRestarts
        eval_time: 37h
        exp_alerts:
          - exp_labels: { severity: ticket, job: shardline-backup, instance: keep }
            exp_annotations: { summary: "The following backup at keep keeps restarting, as a damaged one does. Its log says why." }
