# Prometheus alert rules for Walshift. They expect the scrape job to be named "walshift".
groups:
  - name: walshift
    rules:
      - alert: WalshiftNodeDown
        expr: up{job="walshift"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start the node and read its log."

      - alert: WalshiftNoPrimary
        expr: max by (cluster_name) (walshift_role{role="primary"}) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cluster_name }} accepts no writes. Restore a majority of its nodes."

      - alert: WalshiftFrequentElections
        expr: sum by (cluster_name) (increase(walshift_elections_won_total[15m])) > 4
        labels: {severity: warning}
        annotations:
          summary: "The primary of {{ $labels.cluster_name }} keeps changing. Check network and CPU."

      - alert: WalshiftStandbyUnreachable
        expr: min by (cluster_name, standby) (walshift_standby_reachable) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The primary cannot reach {{ $labels.standby }} at its peer_address."

      - alert: WalshiftReplicationLagging
        expr: |
          max by (cluster_name, standby) (
            walshift_replication_lag_bytes
            or label_replace(walshift_replay_lag_bytes, "standby", "$1", "node_name", "(.*)")
          ) > 256 * 2^20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.standby }} is over 256 MiB behind. Check its disk, CPU and network."

      - alert: WalshiftSlowCommits
        expr: |
          histogram_quantile(0.999,
            sum by (cluster_name, le) (rate(walshift_commit_duration_seconds_bucket[5m]))) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Commit p99.9 of {{ $labels.cluster_name }} exceeds 200 ms."

      - alert: WalshiftSlotInactive
        expr: max by (cluster_name, slot) (walshift_slot_inactive_seconds) > 15 * 60
        labels: {severity: warning}
        annotations:
          summary: "Slot {{ $labels.slot }} keeps rich mode on with no consumer. Resume or drop it."

      # Fires halfway to whichever limit comes first: WAL size, disk space or idle time.
      - alert: WalshiftSlotNearInvalidation
        expr: |
          count by (cluster_name, slot) (
            walshift_slot_retained_wal_bytes > walshift_slot_safe_wal_bytes
            or walshift_slot_inactive_seconds
              > ignoring (slot, scope) group_left () (walshift_idle_slot_timeout_seconds > 0) / 2)
        labels: {severity: critical}
        annotations:
          summary: "Slot {{ $labels.slot }} is halfway to invalidation. Consume it or raise the limit."

      - alert: WalshiftSlotInvalidated
        expr: max by (cluster_name, slot, reason) (walshift_slot_invalidated)
        labels: {severity: critical}
        annotations:
          summary: "Slot {{ $labels.slot }} is invalid. Drop it and resynchronize its consumer."

      - alert: WalshiftDiskFilling
        expr: predict_linear(walshift_disk_available_bytes[30m], 4 * 3600) < 2 * walshift_disk_reserve_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node_name }} will be nearly full within four hours."

      - alert: WalshiftSessionsNearLimit
        expr: walshift_sessions > 0.9 * walshift_max_connections
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node_name }} uses over 90% of max_connections."
