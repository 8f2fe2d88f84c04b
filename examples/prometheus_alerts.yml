# Alert rules for workers that run with `gradmesh worker --metrics`. docs/monitoring.md has the
# metrics. Every worker reports on the whole cluster, so each rule combines the scraped workers.
# If scrape targets have a `site` label, Prometheus renames the members' site to `exported_site`.
groups:
  - name: gradmesh
    rules:
      - alert: GradmeshAuditAlarm
        expr: max by (job_id) (gradmesh_audit_verdict{verdict="failed"}) == 1
        labels:
          severity: critical
        annotations:
          summary: The online audit of job {{ $labels.job_id }} has failed.
          remedy: Run `gradmesh audit KIT`, and find the audit_alarm event in events.jsonl.

      # A weight recovers within about 4% of the job's rounds. Raise `for` to that time.
      - alert: GradmeshWorkerUnderweighted
        expr: >
          quantile by (job_id, site) (0.5,
            label_replace(gradmesh_underweighted_members, "site", "$1", "exported_site", "(.+)")) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: The model has too little of the data of workers in site {{ $labels.site }}.
          remedy: Find them with `gradmesh status KIT`, and keep them running and connected.

      # A wait for gradients is normal if a round takes longer than the liveness timeout.
      - alert: GradmeshJobWaiting
        expr: quantile by (job_id, reason) (0.5, gradmesh_wait_reason{reason!~"gradients|stragglers"}) == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Job {{ $labels.job_id }} waits for absent workers ({{ $labels.reason }}).
          remedy: "`gradmesh status KIT` names them. Start them, repair their links, or remove them."

      - alert: GradmeshWorkerLimited
        expr: >
          quantile by (job_id, site) (0.5,
            label_replace(gradmesh_limited_members, "site", "$1", "exported_site", "(.+)")) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: The data of workers in site {{ $labels.site }} counts less, because their gradients are clipped.
          remedy: Find them with `gradmesh status KIT`. Correct their shards, or run `gradmesh members allow` or `revoke`.

      # Only a worker itself can report its rejected files, so one report is enough.
      - alert: GradmeshFilesRejected
        expr: >
          max by (job_id, site) (
            label_replace(gradmesh_rejecting_members, "site", "$1", "exported_site", "(.+)")) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: Workers in site {{ $labels.site }} do not train on some files of their shards.
          remedy: "`gradmesh audit KIT` lists the files and the causes. Correct or delete the files."

      # The limit is 10% above the mean of the previous day, plus three standard errors, which follow
      # from the number of positives. The rule has no baseline during a job's first hour.
      - alert: GradmeshLossRising
        expr: >
          quantile by (job_id, site) (0.5, label_replace(
            gradmesh_site_validation_log_loss
              / avg_over_time(gradmesh_site_validation_log_loss[1d] offset 1h)
              - 3 / sqrt(gradmesh_site_validation_rows * gradmesh_site_validation_positive_rate),
            "site", "$1", "exported_site", "(.+)")) > 1.1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: The validation loss of site {{ $labels.site }} has risen.
          remedy: Check the labels of its newest files. After correcting them, `gradmesh restore` undoes their training.

      # Set the limit to about twice the time between two files.
      - alert: GradmeshDataStale
        expr: >
          quantile by (job_id, site) (0.5,
            label_replace(gradmesh_site_newest_row_age_seconds, "site", "$1", "exported_site", "(.+)")) > 2 * 86400
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: A worker in site {{ $labels.site }} has no row from the last two days.
          remedy: Find it with `gradmesh status KIT`. Check the export of its files, and its rejected files.

      # The median ignores a cut-off worker, to which all others look unreachable.
      - alert: GradmeshWorkerUnreachable
        expr: >
          quantile by (job_id, site) (0.5,
            label_replace(gradmesh_members{state="unreachable"}, "site", "$1", "exported_site", "(.+)")) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Workers in site {{ $labels.site }} are down or cut off.
          remedy: Find them with `gradmesh status KIT`. Their peers log link_failure with the cause.

      # Raise the range to several times the duration of a round.
      - alert: GradmeshClockStalled
        expr: >
          max by (job_id) (changes(gradmesh_clock_round[10m])) == 0
          unless max by (job_id) (gradmesh_worker_state{state="finished"}) == 1
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: Job {{ $labels.job_id }} has not advanced for 10 minutes.
          remedy: Look for recovering or unreachable workers with `gradmesh status KIT`.

      - alert: GradmeshCertificateExpiring
        expr: gradmesh_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels:
          severity: warning
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in less than 14 days.
          remedy: Renew it as docs/deployment.md describes.

      - alert: GradmeshMetricsAbsent
        expr: up{job="gradmesh"} == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          remedy: Check its process and events.jsonl. A worker also exits when the job ends.
