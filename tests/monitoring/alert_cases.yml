# Input of `promtool test rules`. The job is healthy for 20 minutes, and then everything goes wrong.
rule_files: [../../examples/prometheus_alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'gradmesh_audit_verdict{job_id="a",verdict="failed"}', values: 0x20 1x30}
      - {series: 'gradmesh_limited_members{job_id="a",site="east"}', values: 0x20 1x30}
      - {series: 'gradmesh_rejecting_members{job_id="a",site="east"}', values: 0x20 1x30}
      - {series: 'gradmesh_underweighted_members{job_id="a",site="east"}', values: 0x20 1x30}
      - {series: 'gradmesh_wait_reason{job_id="a",reason="quorum"}', values: 0x20 1x30}
      - {series: 'gradmesh_wait_reason{job_id="long-rounds",reason="gradients"}', values: 1x50}
      - {series: 'gradmesh_wait_reason{job_id="slow-worker",reason="stragglers"}', values: 1x50}
      - {series: 'gradmesh_members{job_id="a",site="east",state="unreachable",instance="0"}', values: 0x20 1x30}
      - {series: 'gradmesh_members{job_id="a",site="east",state="unreachable",instance="1"}', values: 0x20 1x30}
      - {series: 'gradmesh_members{job_id="a",site="east",state="unreachable",instance="cut-off"}', values: 9x50}
      - {series: 'gradmesh_clock_round{job_id="a"}', values: 0+5x20 100x30}
      - {series: 'gradmesh_worker_state{job_id="a",state="finished"}', values: 0x50}
      - {series: 'gradmesh_clock_round{job_id="ended"}', values: 100x50}
      - {series: 'gradmesh_worker_state{job_id="ended",state="finished"}', values: 1x50}
      - {series: 'gradmesh_certificate_expiry_timestamp_seconds{job_id="a"}', values: 1211400x50}
      - {series: 'up{job="gradmesh"}', values: 1x20 0x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="GradmeshAuditAlarm"}', value: 1}
          - {labels: '{alertname="GradmeshWorkerLimited"}', value: 1}
          - {labels: '{alertname="GradmeshWorkerUnderweighted"}', value: 1}
          - {labels: '{alertname="GradmeshFilesRejected"}', value: 1}
          - {labels: '{alertname="GradmeshJobWaiting"}', value: 1}
          - {labels: '{alertname="GradmeshWorkerUnreachable"}', value: 1}
          - {labels: '{alertname="GradmeshClockStalled"}', value: 1}
          - {labels: '{alertname="GradmeshCertificateExpiring"}', value: 1}
          - {labels: '{alertname="GradmeshMetricsAbsent"}', value: 1}
  # The loss of both sites rises by a third, which 16 positives do not prove. West gets no more rows.
  - interval: 1m
    input_series:
      - {series: 'gradmesh_site_validation_log_loss{job_id="a",site="east"}', values: 0.03x180 0.04x60}
      - {series: 'gradmesh_site_validation_rows{job_id="a",site="east"}', values: 100000x250}
      - {series: 'gradmesh_site_validation_positive_rate{job_id="a",site="east"}', values: 0.01x250}
      - {series: 'gradmesh_site_validation_log_loss{job_id="a",site="west"}', values: 0.03x180 0.04x60}
      - {series: 'gradmesh_site_validation_rows{job_id="a",site="west"}', values: 1600x250}
      - {series: 'gradmesh_site_validation_positive_rate{job_id="a",site="west"}', values: 0.01x250}
      - {series: 'gradmesh_site_newest_row_age_seconds{job_id="a",site="east"}', values: 80000+60x250}
      - {series: 'gradmesh_site_newest_row_age_seconds{job_id="a",site="west"}', values: 161400+60x250}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 3h, exp_samples: []}
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 220m
        exp_samples:
          - {labels: '{alertname="GradmeshLossRising",site="east"}', value: 1}
          - {labels: '{alertname="GradmeshDataStale",site="west"}', value: 1}
  # The scrape target has its own `site` label.
  - interval: 1m
    input_series:
      - {series: 'gradmesh_members{job_id="a",site="east",exported_site="east",state="unreachable"}', values: 0x10}
      - {series: 'gradmesh_members{job_id="a",site="east",exported_site="north",state="unreachable"}', values: 0x10}
      - {series: 'gradmesh_members{job_id="a",site="east",exported_site="west",state="unreachable"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="GradmeshWorkerUnreachable",site="west"}', value: 1}]
