# For "promtool test rules". Node a is well. Node b is well for ten minutes, and then has every fault.
rule_files: [../../../../../../docs/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="piecewise", instance="a"}', values: '1x20'}
      - {series: 'up{job="piecewise", instance="b"}', values: '1x9 0+0x10'}
      - {series: 'piecewise_ready{job="piecewise", instance="a"}', values: '1x20'}
      - {series: 'piecewise_ready{job="piecewise", instance="b"}', values: '1x9 0+0x10'}
      - {series: 'piecewise_replicas_without_leader{job="piecewise", instance="a"}', values: '0+0x7 3 0+0x11'}
      - {series: 'piecewise_replicas_without_leader{job="piecewise", instance="b"}', values: '0+0x9 3x10'}
      - {series: 'piecewise_votes_orphaned{job="piecewise", instance="a"}', values: '0+0x20'}
      - {series: 'piecewise_votes_orphaned{job="piecewise", instance="b"}', values: '0+0x9 1x10'}
      - {series: 'piecewise_commands_total{job="piecewise", instance="a", command="txn"}', values: '0+1000x20'}
      - {series: 'piecewise_commands_total{job="piecewise", instance="b", command="txn"}', values: '0+1000x20'}
      - {series: 'piecewise_errors_total{job="piecewise", instance="a", code="TRYAGAIN"}', values: '0+1x20'}
      - {series: 'piecewise_errors_total{job="piecewise", instance="b", code="TRYAGAIN"}', values: '0+0x9 0+100x10'}
      - {series: 'piecewise_log_sync_duration_seconds_bucket{job="piecewise", instance="a", le="0.1"}', values: '0+100x20'}
      - {series: 'piecewise_log_sync_duration_seconds_bucket{job="piecewise", instance="b", le="0.1"}', values: '0+100x9 900x10'}
      - {series: 'piecewise_log_sync_duration_seconds_bucket{job="piecewise", instance="a", le="0.25"}', values: '0+100x20'}
      - {series: 'piecewise_log_sync_duration_seconds_bucket{job="piecewise", instance="b", le="0.25"}', values: '0+100x20'}
      - {series: 'piecewise_log_sync_duration_seconds_bucket{job="piecewise", instance="a", le="+Inf"}', values: '0+100x20'}
      - {series: 'piecewise_log_sync_duration_seconds_bucket{job="piecewise", instance="b", le="+Inf"}', values: '0+100x20'}
      - {series: 'piecewise_disk_free_bytes{job="piecewise", instance="a"}', values: '50x20'}
      - {series: 'piecewise_disk_free_bytes{job="piecewise", instance="b"}', values: '50x9 10x10'}
      - {series: 'piecewise_disk_size_bytes{job="piecewise", instance="a"}', values: '100x20'}
      - {series: 'piecewise_disk_size_bytes{job="piecewise", instance="b"}', values: '100x20'}
      - {series: 'piecewise_links_broken{job="piecewise", instance="a"}', values: '0+0x5 1 1 0+0x12'}
      - {series: 'piecewise_links_broken{job="piecewise", instance="b"}', values: '0+0x9 1x10'}
      - {series: 'piecewise_disk_full{job="piecewise", instance="a"}', values: '0+0x20'}
      - {series: 'piecewise_disk_full{job="piecewise", instance="b"}', values: '0+0x9 1x10'}
      - {series: 'piecewise_shards_awaiting_room{job="piecewise", instance="a"}', values: '0+0x20'}
      - {series: 'piecewise_shards_awaiting_room{job="piecewise", instance="b"}', values: '0+0x9 2x10'}
      - {series: 'piecewise_witnesses_unreachable{job="piecewise", instance="a"}', values: '0+0x7 1 0+0x11'}
      - {series: 'piecewise_witnesses_unreachable{job="piecewise", instance="b"}', values: '0+0x9 1x10'}
      - {series: 'up{job="piecewise-witness", instance="dead"}', values: '1x9 0+0x10'}
      - {series: 'piecewise_witness_empty{job="piecewise-witness", instance="empty"}', values: '0+0x9 1x10'}
      - {series: 'piecewise_certificate_expiry_seconds{job="piecewise-witness", instance="empty"}', values: '1210200x20'}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 8m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="PiecewiseNodeDown", instance="b"}', value: 1}
          - {labels: '{alertname="PiecewiseNodeCannotServe", instance="b"}', value: 1}
          - {labels: '{alertname="PiecewiseWitnessOut", instance="b"}', value: 1}
          - {labels: '{alertname="PiecewiseWitnessOut", instance="dead"}', value: 1}
          - {labels: '{alertname="PiecewiseWitnessOut", instance="empty"}', value: 1}
          - {labels: '{alertname="PiecewiseWitnessCertificateExpires", instance="empty"}', value: 1}
          - {labels: '{alertname="PiecewiseNoLeader", instance="b"}', value: 1}
          - {labels: '{alertname="PiecewiseRequestsFail"}', value: 1}
          - {labels: '{alertname="PiecewiseKeysStayLocked", instance="b"}', value: 1}
          - {labels: '{alertname="PiecewiseLinkBroken", instance="b"}', value: 1}
          - {labels: '{alertname="PiecewiseDiskSlow", instance="b"}', value: 1}
          - {labels: '{alertname="PiecewiseDiskFull", instance="b"}', value: 1}
          - {labels: '{alertname="PiecewiseRepairAwaitsRoom", instance="b"}', value: 1}
          - {labels: '{alertname="PiecewiseDiskFilling", instance="b"}', value: 1}
