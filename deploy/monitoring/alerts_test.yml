rule_files: [alerts.yml]
tests:
  - name: a node stays down across a change of leader
    interval: 1m
    input_series:
      - { series: 'ringstore_cluster_nodes_down{job="ringstore", instance="a"}', values: 1 1 1 stale }
      - { series: 'ringstore_cluster_nodes_down{job="ringstore", instance="b"}', values: _ _ _ 1 1 1 }
    promql_expr_test:
      - { expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 4m }
      - { expr: *firing, eval_time: 5m, exp_samples: [{ labels: '{alertname="RingstoreNodeDown"}', value: 1 }] }

  - name: a node is slower than its peers
    interval: 1m
    input_series:
      - { series: 'ringstore_load_slow{job="ringstore", instance="a", cause="cpu"}', values: 0 1 0 }
    promql_expr_test:
      - { expr: *firing, eval_time: 0m }
      - { expr: *firing, eval_time: 1m, exp_samples: [{ labels: '{alertname="RingstoreSlowerThanPeers"}', value: 1 }] }
      - { expr: *firing, eval_time: 2m }

  - name: partitions wait for a voter until it is declared lost
    interval: 1m
    input_series:
      - { series: 'ringstore_cluster_partitions_awaiting_voters{job="ringstore"}', values: 9 9 9 9 0 }
    promql_expr_test:
      - { expr: *firing, eval_time: 1m }
      - {
          expr: *firing,
          eval_time: 3m,
          exp_samples: [{ labels: '{alertname="RingstorePartitionsAwaitVoters"}', value: 1 }],
        }
      - { expr: *firing, eval_time: 4m }

  - name: no controller exports anything
    interval: 1m
    input_series:
      - { series: 'up{job="ringstore", instance="a"}', values: 1 1 1 0 0 }
      - { series: 'ringstore_controller_leader{job="ringstore", instance="a"}', values: 1 1 1 stale }
    promql_expr_test:
      - { expr: *firing, eval_time: 2m }
      - {
          expr: *firing,
          eval_time: 4m,
          exp_samples: [{ labels: '{alertname="RingstoreNoControllerLeader"}', value: 1 }],
        }

  - name: refusals continue after a rebalance
    interval: 1m
    input_series:
      - { series: 'ringstore_cluster_refused_removals_total{job="ringstore"}', values: 0+10x60 }
      - { series: 'ringstore_cluster_ring_epoch{job="ringstore"}', values: 1+1x30 31x30 }
    promql_expr_test:
      - { expr: *firing, eval_time: 30m }
      - { expr: *firing, eval_time: 60m, exp_samples: [{ labels: '{alertname="RingstoreRemovalsRefused"}', value: 1 }] }

  - name: repair progresses and then stops
    interval: 1m
    input_series:
      - { series: 'ringstore_cluster_degraded_objects{job="ringstore"}', values: 100-1x40 60x40 0x40 }
    promql_expr_test:
      - { expr: *firing, eval_time: 40m }
      - { expr: *firing, eval_time: 75m, exp_samples: [{ labels: '{alertname="RingstoreRepairStalled"}', value: 1 }] }
      - { expr: *firing, eval_time: 120m }

  - name: an audit becomes overdue and then ends
    interval: 1m
    input_series:
      - { series: 'ringstore_cluster_overdue_audits{job="ringstore"}', values: 1x70 0x20 }
    promql_expr_test:
      - { expr: *firing, eval_time: 30m }
      - { expr: *firing, eval_time: 65m, exp_samples: [{ labels: '{alertname="RingstoreAuditOverdue"}', value: 1 }] }
      - { expr: *firing, eval_time: 85m }

  - name: a target falls behind, and later loses events
    interval: 1m
    input_series:
      - { series: 'ringstore_target_backlog_events{job="ringstore", target="a"}', values: 0+5x20 }
      - { series: 'ringstore_target_max_backlog_events{job="ringstore", target="a"}', values: 100x20 }
      - { series: 'ringstore_target_gap_pending{job="ringstore", target="a"}', values: 0x19 1 }
    promql_expr_test:
      - { expr: *firing, eval_time: 2m }
      - { expr: *firing, eval_time: 5m, exp_samples: [{ labels: '{alertname="RingstoreTargetBehind"}', value: 1 }] }
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="RingstoreTargetBehind"}', value: 1 }
          - { labels: '{alertname="RingstoreTargetDiscarding"}', value: 1 }

  - name: the first corrupt copy
    interval: 1m
    input_series:
      - { series: 'ringstore_fence_actions_total{job="ringstore", action="quarantined"}', values: _ 1x70 }
    promql_expr_test:
      - {
          expr: *firing,
          eval_time: 2m,
          exp_samples: [{ labels: '{alertname="RingstoreCorruptCopiesFound"}', value: 1 }],
        }
      - { expr: *firing, eval_time: 70m }
