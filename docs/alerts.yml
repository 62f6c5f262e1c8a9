# Alert rules for Prometheus. They expect one cluster's nodes in a job named piecewise,
# and its witnesses in one named piecewise-witness. See monitoring.md.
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
      - alert: PiecewiseWitnessOut
        expr: >
          piecewise_witnesses_unreachable > 0
          or up{job="piecewise-witness"} == 0
          or piecewise_witness_empty == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A witness is out, and the loss of another would stop the cluster. Run status."}
      - alert: PiecewiseWitnessCertificateExpires
        expr: piecewise_certificate_expiry_seconds - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The witness's certificate expires within 14 days. Renew its file."}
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
      - alert: PiecewiseLinkBroken
        expr: piecewise_links_broken > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node reaches some peers only through a third node. Run status, and mend the network."}
      - alert: PiecewiseDiskSlow
        expr: >
          piecewise_disk_hung == 1
          or histogram_quantile(0.99, rate(piecewise_log_sync_duration_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The node's disk hangs, or over 1% of its syncs take more than 100 ms."}
      - alert: PiecewiseDiskFull
        expr: piecewise_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The node's disk is nearly full. Writes are refused, or soon will be. Run status."}
      - alert: PiecewiseRepairAwaitsRoom
        expr: piecewise_shards_awaiting_room > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "No disk has room for the replicas of a dead or drained node. Add a node."}
      - alert: PiecewiseDiskFilling
        expr: piecewise_disk_free_bytes / piecewise_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Under a fifth of the node's disk is free."}
