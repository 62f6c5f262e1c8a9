# Alert rules for Prometheus. They expect one cluster's nodes in a job named piecewise. See monitoring.md.
groups:
  - name: piecewise
    rules:
      - alert: PiecewiseNodeDown
        expr: up{job="piecewise"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The node does not answer. Restart no other until it is back or replaced."}
      - alert: PiecewiseNodeCannotServe
        expr: piecewise_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node reaches no shard's leader. Run status."}
      - alert: PiecewiseNoLeader
        expr: piecewise_replicas_without_leader > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Replicas on the node know no leader. Run status."}
      - alert: PiecewiseRequestsFail
        expr: >
          sum by (job) (rate(piecewise_errors_total{code=~"REFUSED|TRYAGAIN|INDOUBT"}[5m]))
          / sum by (job) (rate(piecewise_commands_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Over 1% of commands are refused or in doubt. Run status and hotkeys."}
      - alert: PiecewiseKeysStayLocked
        expr: piecewise_votes_orphaned > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Votes cannot be resolved, and their keys stay locked. Run status."}
      - alert: PiecewiseDiskSlow
        expr: >
          piecewise_disk_hung == 1
          or histogram_quantile(0.99, rate(piecewise_log_sync_duration_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node's disk hangs, or over 1% of its syncs take more than 100 ms."}
      - alert: PiecewiseDiskFilling
        expr: piecewise_disk_free_bytes / piecewise_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Under a fifth of the node's disk is free."}
