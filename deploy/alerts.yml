# Sample Prometheus alert rules. They assume a scrape job named "nobleflow" with one target per router.
groups:
  - name: nobleflow
    rules:
      - alert: NobleflowRouterDown
        expr: up{job="nobleflow"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/runbook.md#a-router-is-down
      - alert: NobleflowRouterNotReady
        expr: nobleflow_process_failed_check{check!="not_draining"} == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} fails the {{ $labels.check }} check."
          runbook: docs/runbook.md#a-router-is-not-ready
      - alert: NobleflowProcessRestarting
        expr: resets(nobleflow_process_cpu_seconds_total[15m]) > 2 or avg_over_time(nobleflow_process_up[5m]) < 0.5
        labels: {severity: warning}
        annotations:
          summary: "Process {{ $labels.process }} of {{ $labels.instance }} keeps failing."
          runbook: docs/runbook.md#a-router-process-restarts
      - alert: NobleflowSegmentWithoutLeader
        expr: nobleflow_journal_leaderless_segments > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds streams that have no quorum."
          runbook: docs/runbook.md#a-segment-has-no-quorum
      - alert: NobleflowJournalDiskFault
        expr: increase(nobleflow_journal_storage_errors_total[10m]) > 0 or increase(nobleflow_journal_corruptions_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} returns errors or damaged records."
          runbook: docs/runbook.md#a-disk-is-slow-full-or-damaged
      - alert: NobleflowJournalSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(nobleflow_journal_commit_duration_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Commits of {{ $labels.instance }} take over 100 ms at p99."
          runbook: docs/runbook.md#a-disk-is-slow-full-or-damaged
      - alert: NobleflowLedgerUnreachable
        expr: max(nobleflow_ledger_outage_seconds) > 10
        labels: {severity: critical}
        annotations:
          summary: "Routers cannot reach the ledger and refuse new requests."
          runbook: docs/runbook.md#the-ledger-is-unreachable
      - alert: NobleflowSettlementBacklog
        expr: sum(nobleflow_ledger_settlements_pending) > 10000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ended streams are not settled."
          runbook: docs/runbook.md#the-ledger-is-unreachable
      - alert: NobleflowLedgerReplaced
        expr: increase(nobleflow_ledger_rollbacks_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The ledger was replaced by an empty or earlier one."
          runbook: docs/runbook.md#the-ledger-was-replaced
      - alert: NobleflowSettlementConflict
        expr: increase(nobleflow_ledger_settlement_conflicts_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The ledger refused a settlement."
          runbook: docs/runbook.md#a-settlement-conflicts
      - alert: NobleflowStreamsInterrupted
        expr: sum(rate(nobleflow_stream_ended_total{reason=~"no_replacement|journal_lost"}[5m])) / sum(rate(nobleflow_stream_ended_total[5m])) > 0.001
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over 0.1% of the streams end as interrupted."
          runbook: docs/runbook.md#workers-are-scarce
      - alert: NobleflowStallsHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(nobleflow_stream_stall_seconds_bucket[5m]))) > 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 stall is over 3 s."
          runbook: docs/runbook.md#answers-stall
      - alert: NobleflowHandoffsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(nobleflow_stream_handoff_stall_seconds_bucket[5m]))) > 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 stall of streams that lost a worker is over 3 s."
          runbook: docs/runbook.md#workers-are-scarce
      - alert: NobleflowEventLoopStalled
        expr: increase(nobleflow_process_loop_stall_seconds_total[5m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "Process {{ $labels.process }} of {{ $labels.instance }} stalled for over 2 s: {{ $labels.cause }}."
          runbook: docs/runbook.md#answers-stall
      - alert: NobleflowRequestsRefused
        expr: sum(rate(nobleflow_stream_refused_total{code="overloaded"}[5m])) > 0.05 * sum(rate(nobleflow_stream_accepted_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 5 requests are refused with 429 for every 100 accepted."
          runbook: docs/runbook.md#workers-are-scarce
      - alert: NobleflowModelDown
        expr: sum by (model) (nobleflow_pool_workers) == 0 and max by (model) (nobleflow_pool_has_had_workers) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.model }} has lost all its workers."
          runbook: docs/runbook.md#workers-are-scarce
      - alert: NobleflowModelFull
        expr: sum by (model) (avg_over_time(nobleflow_pool_spare_slots[5m])) < 0.05 * sum by (model) (nobleflow_pool_slots) and sum by (model) (rate(nobleflow_pool_denials_total[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.model }} has under 5% of its slots to spare, and refuses requests."
          runbook: docs/runbook.md#workers-are-scarce
      - alert: NobleflowModerationFailing
        expr: sum by (instance) (rate(nobleflow_moderation_checks_total{outcome=~"failed|overloaded"}[2m])) > 0.01 * sum by (instance) (rate(nobleflow_moderation_checks_total[2m]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} gets no verdict for over 1% of the prompts, and refuses them."
          runbook: docs/runbook.md#the-moderation-service-fails
      - alert: NobleflowRouterSaturated
        expr: rate(nobleflow_process_cpu_seconds_total[5m]) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Process {{ $labels.process }} of {{ $labels.instance }} is near its CPU limit."
          runbook: docs/runbook.md#routers-are-saturated
      - alert: NobleflowConfigNotApplied
        expr: max by (instance) (nobleflow_config_reload_failed) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not applied its configuration file, and may fail to restart."
          runbook: docs/runbook.md#add-change-or-remove-a-model
      - alert: NobleflowCertificateExpiring
        expr: min by (instance, certificate) (nobleflow_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.certificate }}, as {{ $labels.instance }} sees it, expires within 14 days."
          runbook: docs/runbook.md#renew-a-certificate
