# Alerts on panedb's own metrics, scraped as the job "panedb". Evaluate them outside the cluster
# that they watch. docs/runbook.md explains each `id`.
groups:
  - name: panedb
    rules:
      - alert: PanedbNodeDown
        expr: up{job="panedb"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. `panedb status` shows what is at risk."
      - alert: PanedbGroupsUnavailable
        expr: panedb_replica_leaderless_groups > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} have no leader. Run `panedb status`."
      - alert: PanedbGroupsNotSpread
        expr: max by (job) (panedb_unspread_groups) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups are not spread over the zones, so the loss of one zone can stop them. Run `panedb status`."
      - alert: PanedbReplicaFailed
        expr: panedb_replica_failed_groups > 0 or increase(panedb_replica_checkpoint_failures_total[10m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Storage is failing on {{ $labels.instance }}. Check its disk and its log."
      - alert: PanedbCorruptionFound
        expr: increase(panedb_replica_corruptions_total[2h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A replica on {{ $labels.instance }} was corrupt. Check its disk and its log."
      - alert: PanedbWatermarkBehind
        expr: time() - max by (job) (panedb_watermark_timestamp_seconds > 0) > 120
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Answers and alerts are {{ $value | humanizeDuration }} old."
      - alert: PanedbProducersLagging
        expr: max by (job) (panedb_lagging_producers / panedb_producers) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the producers are behind the watermark. The UI lists them."
      - alert: PanedbSamplesRefused
        expr: sum by (job, id) (rate(panedb_ingest_refused_samples_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} samples a second are lost with {{ $labels.id }}."
      - alert: PanedbWritesFailing
        expr: sum by (job, id) (rate(panedb_ingest_failed_requests_total[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Writes fail with {{ $labels.id }}."
      - alert: PanedbQueriesOverloaded
        expr: rate(panedb_queue_refusals_total[2m]) > 0 or panedb_queue_backlog_seconds > 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} delays or refuses queries. The UI's Query costs page lists the expensive ones."
      - alert: PanedbMemoryBudgetExhausted
        expr: sum by (job, instance) (rate(panedb_memory_refusals_total[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses work for lack of memory. panedb_memory_used_bytes lists the consumers."
      - alert: PanedbRulesNotEvaluated
        expr: panedb_rule_evaluation_incomplete{tenant=""} > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot evaluate its rules. /api/v1/alerts gives the cause."
      - alert: PanedbRuleReloadFailed
        expr: panedb_rule_last_reload_successful == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not load its rule files. Run `panedb check rules`."
      - alert: PanedbAlertsNotDelivered
        expr: sum by (job, alertmanager) (rate(panedb_alert_notifications_total{outcome!="sent", tenant=""}[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Alerts do not reach {{ $labels.alertmanager }}."
      - alert: PanedbBackupFailed
        expr: max by (job) (panedb_backup_failure_timestamp_seconds) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Scheduled backups fail. `panedb status` shows the error."
      - alert: PanedbBackupOld
        expr: time() - max by (job) (panedb_backup_last_success_timestamp_seconds) > 2 * max by (job) (panedb_backup_interval_seconds > 0)
        for: 1h
        labels: {severity: critical}
        annotations:
          summary: "The cluster has no backup from the last two intervals of its schedule. Run `panedb status`."
