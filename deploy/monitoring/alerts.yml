# Only the controllers' leader exports ringstore_cluster_*. Aggregating by job keeps an alert's identity
# when the leader changes.
groups:
  - name: ringstore-data
    rules:
      - alert: RingstoreObjectsLost
        expr: max by (job) (ringstore_cluster_lost_objects) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} objects have too few copies to be read."
          action: Bring back every missing disk, then run `ringstore verify`.
      - alert: RingstorePartitionsWithoutQuorum
        expr: max by (job) (ringstore_cluster_partitions_without_quorum) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} partitions answer 503."
          action: Restart the nodes that `ringstore status` names. Do not erase their disks.
      - alert: RingstorePartitionsAwaitVoters
        expr: max by (job) (ringstore_cluster_partitions_awaiting_voters) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Up to {{ $value }} partitions answer 503 until a node that is down returns."
          action: Start the nodes that `ringstore status` names. Only if one cannot return, run `ringstore device declare-lost`.
      - alert: RingstoreSeveralNodesDown
        expr: max by (job) (ringstore_cluster_nodes_down) > 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} nodes are down, and a write is promised to survive the loss of 2."
          action: Restart them, and stop no other node.
      - alert: RingstoreNodeDown
        expr: max by (job) (ringstore_cluster_nodes_down) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A node is down.
          action: Restart it, or run `ringstore node remove NAME` if it will not return.
      - alert: RingstoreDevicesOffline
        expr: max by (job) (ringstore_cluster_offline_devices) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} devices are offline."
          action: Replace the disks that `ringstore status` names.
      - alert: RingstoreRepairStalled
        expr: max by (job) (ringstore_cluster_degraded_objects) >= (max by (job) (ringstore_cluster_degraded_objects offset 15m) > 0)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} objects are degraded, and the count is not falling."
          action: Check the daemons with `ringstore daemon list`.
      - alert: RingstoreDaemonSilent
        expr: max by (job) (ringstore_cluster_silent_daemons) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The daemons of {{ $value }} nodes are silent."
          action: Run `ringstore status` to name them, and resume or restart each.
      - alert: RingstoreDaemonWorkUnserved
        expr: max by (job) (ringstore_cluster_unserved_nodes) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "No daemon repairs the partitions of {{ $value }} nodes."
          action: Run `ringstore status` to name them, and resume or restart their daemons.
      - alert: RingstoreRedundancyUnconfirmed
        expr: >-
          max by (job) (ringstore_cluster_scanning_partitions) >= (max by (job) (ringstore_cluster_scanning_partitions offset 1h) > 0)
          or max by (job) (ringstore_cluster_overdue_surveys) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} partitions lack a current survey, and the count is not falling."
          action: Check the daemons with `ringstore daemon list`.
      - alert: RingstoreAuditOverdue
        expr: max by (job) (ringstore_cluster_overdue_audits) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} devices were not completely verified within audit-period."
          action: Run `ringstore status` to name them, and check the job `audit` with `ringstore daemon list NODE`.
      - alert: RingstoreDeviceCorrupt
        expr: max by (job) (ringstore_cluster_max_corrupt_copies) > 16
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} corrupt copies were found on one device."
          action: Run `ringstore status` to name it, and replace the disk.
      - alert: RingstoreRebalanceStalled
        expr: max by (job) (ringstore_cluster_moving_partitions) > 0 unless on (job) changes(ringstore_cluster_ring_epoch[5m]) > 0
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} partitions have to move, and none has for 6 hours."
          action: Run `ringstore ring progress` and `ringstore daemon list`.
      - alert: RingstoreDeviceAlmostFull
        expr: ringstore_storage_used_bytes / (ringstore_storage_used_bytes + ringstore_storage_free_bytes) > 0.85
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.device }} on {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
          action: Add nodes or devices, or run `ringstore device reweight`.
      - alert: RingstoreDeviceSlow
        expr: histogram_quantile(0.9, rate(ringstore_storage_log_write_duration_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One in ten syncs of {{ $labels.device }} on {{ $labels.instance }} takes over 500 ms."
          action: Check the disk and the kernel log.
      - alert: RingstoreSlowerThanPeers
        # The node has already waited out a short disturbance.
        expr: ringstore_load_slow == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sheds work, because its {{ $labels.cause }} is much slower than that of its peers."
          action: Run `ringstore status`, which names the device and the delays.
      - alert: RingstoreCorruptCopiesFound
        # The series appears with its first entry, which increase() alone would miss.
        expr: >-
          increase(ringstore_fence_actions_total{action="quarantined"}[1h]) > 0 or
          (ringstore_fence_actions_total{action="quarantined"} unless ringstore_fence_actions_total offset 1h)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has quarantined corrupt copies."
          action: Run `ringstore removals log --action quarantined`, and check the disk.

  - name: ringstore-removals
    rules:
      - alert: RingstoreBreakerTripped
        expr: max by (job) (ringstore_cluster_breaker_tripped + ringstore_cluster_tripped_tenant_breakers) > 0
        labels: { severity: critical }
        annotations:
          summary: A circuit breaker has stopped expiry and purges.
          action: Read `ringstore removals log` while the trash still holds the objects, then run `ringstore breaker reset`.
      - alert: RingstoreRemovalsRefused
        # Nodes routinely refuse a request that races with a new ring epoch or a pause.
        expr: >-
          max by (job) (increase(ringstore_cluster_refused_removals_total[5m])) > 0
          unless on (job) changes(ringstore_cluster_ring_epoch[10m]) > 0
          unless on (job) ringstore_cluster_removals_paused == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Nodes keep refusing removal requests although the ring is stable.
          action: Run `ringstore removals log --action refused`.
      - alert: RingstoreRemovalsPaused
        expr: max by (job) (ringstore_cluster_removals_paused) == 1
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: Removals are paused, so no space is freed.
          action: Run `ringstore removals resume`.
      - alert: RingstoreClusterTimeBehind
        expr: max by (job) (ringstore_cluster_time_lag_seconds) > 600
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Cluster time is {{ $value | humanizeDuration }} behind, which delays expiry.
          action: Check the controllers' clocks, then run `ringstore time step`.

  - name: ringstore-service
    rules:
      - alert: RingstoreControllersHalted
        expr: max by (job) (ringstore_cluster_halted) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The controllers have lost state or disagree, and refuse changes and removals.
          action: Run `ringstore status`.
      - alert: RingstoreNoControllerLeader
        expr: count by (job) (up{job=~"ringstore.*"}) unless on (job) ringstore_controller_leader == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No controller leads, so the alerts about the cluster's data cannot fire.
          action: Restart the controllers.
      - alert: RingstoreProcessDown
        expr: up{job=~"ringstore.*"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          action: Read its log and restart it.
      - alert: RingstoreProcessDisconnected
        expr: ringstore_catalog_connected == 0 and on (job) ringstore_controller_leader == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the controllers' leader."
          action: Check its network and its credentials.
      - alert: RingstoreCertificateNotRenewed
        expr: ringstore_certificate_renewal_due == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot renew its cluster certificate."
          action: Search its log for "could not renew the certificate".
      - alert: RingstoreServerErrors
        expr: >-
          sum by (job) (rate(ringstore_s3_server_errors_total[5m]))
          / sum by (job) (rate(ringstore_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the S3 requests get 500 or 503."
          action: Run `ringstore status`, and search the logs for "S3 request failed".
      - alert: RingstoreGatewayAtCapacity
        expr: rate(ringstore_s3_admission_refusals_total[5m]) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} answers SlowDown at its limit of {{ $labels.resource }}."
          action: Spread the clients over more gateways.
      - alert: RingstoreListingBacklogged
        expr: avg_over_time(ringstore_listing_backlogged[5m]) > 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses writes because the listing index is behind."
          action: Look for partitions without a quorum and for slow devices.
      - alert: RingstoreTargetBehind
        expr: >
          max by (job, target) (ringstore_target_delay_seconds) > 60
          or max by (job, target) (ringstore_target_backlog_events / ringstore_target_max_backlog_events) > 0.1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The target {{ $labels.target }} has a backlog of events."
          action: Run `ringstore target list` for the error, and repair the receiver before the backlog is full.
      - alert: RingstoreTargetDiscarding
        expr: >
          max by (job, target) (ringstore_target_gap_pending) > 0
          or max by (job, target) (increase(ringstore_target_discarded_events_total[10m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "The target {{ $labels.target }} has lost events."
          action: Repair the receiver, and have it list the buckets that the gap event names.
      - alert: RingstoreAccessLogIncomplete
        expr: increase(ringstore_access_log_dropped_lines_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has dropped access log lines."
          action: Free space for the file, or move it to a faster disk.
      - alert: RingstoreBucketLogIncomplete
        expr: increase(ringstore_bucket_log_lost_lines_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has lost lines of a bucket's log."
          action: Find "bucket log lines lost" in its log. Have the tenant correct the target's policy, or raise its quota.
