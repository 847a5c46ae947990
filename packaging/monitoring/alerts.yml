# Prometheus alert rules for Walshift. They expect the scrape job to be named "walshift".
# Clusters can have equal names, so every aggregation also groups by system_identifier.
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
        expr: max by (cluster_name, system_identifier) (walshift_role{role="primary"}) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cluster_name }} accepts no writes. Restore a majority of its nodes."

      # It lasts longer than a scrape interval, during which both nodes of a switchover can report 1.
      - alert: WalshiftSeveralPrimaries
        expr: sum by (cluster_name, system_identifier) (walshift_role{role="primary"}) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cluster_name }} has several primaries. Stop all but one side."

      - alert: WalshiftProblem
        expr: walshift_problem > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node_name }} has the problem {{ $labels.code }}. See cluster status."

      - alert: WalshiftFrequentElections
        expr: sum by (cluster_name, system_identifier) (increase(walshift_elections_won_total[15m])) > 4
        labels: {severity: warning}
        annotations:
          summary: "The primary of {{ $labels.cluster_name }} keeps changing. Check network and CPU."

      - alert: WalshiftStandbyUnreachable
        expr: min by (cluster_name, system_identifier, standby) (walshift_standby_reachable) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The primary cannot reach {{ $labels.standby }} at its peer_address."

      # Fewer than three zones never survive the loss of one, which `cluster init` reports.
      - alert: WalshiftZoneLossNotSurvivable
        expr: |
          max by (cluster_name, system_identifier) (walshift_survives_zone_loss and walshift_zones >= 3) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The loss of a zone would stop the writes of {{ $labels.cluster_name }}. See cluster status."

      - alert: WalshiftReplicationLagging
        expr: |
          max by (cluster_name, system_identifier, standby) (
            walshift_replication_lag_bytes
            or label_replace(walshift_replay_lag_bytes, "standby", "$1", "node_name", "(.*)")
          ) > 256 * 2^20
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.standby }} is over 256 MiB behind. Check its disk, CPU and network."

      - alert: WalshiftStandbyNearReseed
        expr: walshift_replication_lag_bytes > ignoring (standby) group_left () walshift_peer_wal_keep_bytes / 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.standby }} is halfway to a reseed. Start it, or free disk space."

      - alert: WalshiftArchiveLagging
        expr: walshift_archive_lag_seconds > 60
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.node_name }} lacks recent commits. Check its directory."

      - alert: WalshiftArchiveGap
        expr: increase(walshift_archive_gaps_total[6h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.node_name }} has a gap. Take a new backup."

      - alert: WalshiftCorruptionFound
        expr: >-
          increase(walshift_scan_corruptions_total[6h]) > 0
          or increase(walshift_repaired_sectors_total[6h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node_name }} has found a corrupt file. Check its disk."

      - alert: WalshiftScanStalled
        expr: increase(walshift_scan_passes_total[1d]) == 0
        for: 13d
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node_name }} has finished no scan in 14 days. Raise background_scan_rate."

      - alert: WalshiftSlowCommits
        expr: |
          histogram_quantile(0.999,
            sum by (cluster_name, system_identifier, le) (
              rate(walshift_commit_duration_seconds_bucket[5m]))) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Commit p99.9 of {{ $labels.cluster_name }} exceeds 200 ms."

      - alert: WalshiftSlotInactive
        expr: max by (cluster_name, system_identifier, slot) (walshift_slot_inactive_seconds) > 15 * 60
        labels: {severity: warning}
        annotations:
          summary: "Slot {{ $labels.slot }} keeps rich mode on with no consumer. Resume or drop it."

      # Unlike the rule above, it also covers a consumer that is connected but late or stuck. The
      # minimum ignores a node that no longer learns of confirmations.
      - alert: WalshiftSlotLagging
        expr: |
          (min by (cluster_name, system_identifier, slot) (walshift_slot_lag_seconds{scope!="local"})
            or walshift_slot_lag_seconds{scope="local"}) > 5 * 60
        labels: {severity: warning}
        annotations:
          summary: "The consumer of slot {{ $labels.slot }} is {{ $value | humanizeDuration }} behind."

      # Fires halfway to whichever limit comes first: WAL size, disk space or idle time.
      - alert: WalshiftSlotNearInvalidation
        expr: |
          count by (cluster_name, system_identifier, slot) (
            walshift_slot_retained_wal_bytes > walshift_slot_safe_wal_bytes
            or walshift_slot_inactive_seconds
              > ignoring (slot, scope) group_left () (walshift_idle_slot_timeout_seconds > 0) / 2)
        labels: {severity: critical}
        annotations:
          summary: "Slot {{ $labels.slot }} is halfway to invalidation. Consume it or raise the limit."

      - alert: WalshiftSlotInvalidated
        expr: max by (cluster_name, system_identifier, slot, reason) (walshift_slot_invalidated)
        labels: {severity: critical}
        annotations:
          summary: "Slot {{ $labels.slot }} is invalid. Drop it and resynchronize its consumer."

      - alert: WalshiftDiskFilling
        expr: predict_linear(walshift_disk_available_bytes[30m], 4 * 3600) < 2 * walshift_disk_reserve_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node_name }} will be nearly full within four hours."

      - alert: WalshiftCertificateExpiring
        expr: walshift_certificate_expiry_timestamp_seconds - time() < 14 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.usage }} certificate of {{ $labels.node_name }} expires in 14 days or less."

      - alert: WalshiftSessionsNearLimit
        expr: walshift_sessions > 0.9 * walshift_max_connections
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node_name }} uses over 90% of max_connections."
