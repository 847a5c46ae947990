# For `promtool test rules`. Cluster "healthy" must raise no alert, and cluster "failing" all of them.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - name: nodes
    interval: 1m
    input_series:
      - {series: 'up{job="walshift", cluster_name="healthy"}', values: 1x19 0}
      - {series: 'up{job="walshift", cluster_name="failing"}', values: 0x20}
      - {series: 'walshift_role{cluster_name="healthy", node_name="a", role="primary"}', values: 1x19 0}
      - {series: 'walshift_role{cluster_name="healthy", node_name="b", role="primary"}', values: 0x20}
      - {series: 'walshift_role{cluster_name="failing", role="primary"}', values: 0x20}
      - {series: 'walshift_role{cluster_name="failing", role="standby"}', values: 1x20}
      - {series: 'walshift_elections_won_total{cluster_name="healthy"}', values: 1x10 3x9}
      - {series: 'walshift_elections_won_total{cluster_name="failing"}', values: 0+1x20}
      - {series: 'walshift_standby_reachable{cluster_name="healthy", standby="b"}', values: 1x19 0}
      - {series: 'walshift_standby_reachable{cluster_name="failing", standby="b"}', values: 0x20}
      - {series: 'walshift_survives_zone_loss{cluster_name="healthy"}', values: 0x20}
      - {series: 'walshift_zones{cluster_name="healthy"}', values: 0x20}
      - {series: 'walshift_survives_zone_loss{cluster_name="failing"}', values: 0x20}
      - {series: 'walshift_zones{cluster_name="failing"}', values: 3x20}
      - {series: 'walshift_replication_lag_bytes{cluster_name="healthy", standby="b"}', values: 1e6x20}
      - {series: 'walshift_replication_lag_bytes{cluster_name="failing", standby="b"}', values: 1e9x20}
      - {series: 'walshift_replay_lag_bytes{cluster_name="failing", node_name="c"}', values: 1e9x20}
      - {series: 'walshift_commit_duration_seconds_bucket{cluster_name="healthy", le="0.2"}', values: 0+9999x20}
      - {series: 'walshift_commit_duration_seconds_bucket{cluster_name="healthy", le="1"}', values: 0+10000x20}
      - {series: 'walshift_commit_duration_seconds_bucket{cluster_name="healthy", le="+Inf"}', values: 0+10000x20}
      - {series: 'walshift_commit_duration_seconds_bucket{cluster_name="failing", le="0.2"}', values: 0+9900x20}
      - {series: 'walshift_commit_duration_seconds_bucket{cluster_name="failing", le="1"}', values: 0+10000x20}
      - {series: 'walshift_commit_duration_seconds_bucket{cluster_name="failing", le="+Inf"}', values: 0+10000x20}
      - {series: 'walshift_disk_available_bytes{cluster_name="healthy"}', values: 1000-1x20}
      - {series: 'walshift_disk_reserve_bytes{cluster_name="healthy"}', values: 10x20}
      - {series: 'walshift_disk_available_bytes{cluster_name="failing"}', values: 1000-10x20}
      - {series: 'walshift_disk_reserve_bytes{cluster_name="failing"}', values: 10x20}
      - {series: 'walshift_sessions{cluster_name="healthy"}', values: 90x20}
      - {series: 'walshift_max_connections{cluster_name="healthy"}', values: 100x20}
      - {series: 'walshift_sessions{cluster_name="failing"}', values: 91x20}
      - {series: 'walshift_max_connections{cluster_name="failing"}', values: 100x20}
    promql_expr_test:
      - expr: count by (alertname, cluster_name) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="WalshiftNodeDown", cluster_name="failing"}', value: 1}
          - {labels: '{alertname="WalshiftNoPrimary", cluster_name="failing"}', value: 1}
          - {labels: '{alertname="WalshiftFrequentElections", cluster_name="failing"}', value: 1}
          - {labels: '{alertname="WalshiftStandbyUnreachable", cluster_name="failing"}', value: 1}
          - {labels: '{alertname="WalshiftZoneLossNotSurvivable", cluster_name="failing"}', value: 1}
          - {labels: '{alertname="WalshiftReplicationLagging", cluster_name="failing"}', value: 2}
          - {labels: '{alertname="WalshiftSlowCommits", cluster_name="failing"}', value: 1}
          - {labels: '{alertname="WalshiftDiskFilling", cluster_name="failing"}', value: 1}
          - {labels: '{alertname="WalshiftSessionsNearLimit", cluster_name="failing"}', value: 1}

  - name: archives, retention and scans
    interval: 1m
    input_series:
      - {series: 'walshift_replication_lag_bytes{cluster_name="healthy", standby="b"}', values: 40x10}
      - {series: 'walshift_peer_wal_keep_bytes{cluster_name="healthy"}', values: 100x10}
      - {series: 'walshift_replication_lag_bytes{cluster_name="failing", standby="b"}', values: 60x10}
      - {series: 'walshift_peer_wal_keep_bytes{cluster_name="failing"}', values: 100x10}
      - {series: 'walshift_archive_lag_seconds{cluster_name="healthy"}', values: 4x10}
      - {series: 'walshift_archive_lag_seconds{cluster_name="failing"}', values: 0+60x10}
      - {series: 'walshift_archive_gaps_total{cluster_name="healthy"}', values: 1x10}
      - {series: 'walshift_archive_gaps_total{cluster_name="failing"}', values: 0x5 1x4}
      - {series: 'walshift_scan_corruptions_total{cluster_name="healthy"}', values: 1x10}
      - {series: 'walshift_scan_corruptions_total{cluster_name="failing"}', values: 0x5 1x4}
      - {series: 'walshift_scan_passes_total{cluster_name="healthy"}', values: 0+1x10}
      - {series: 'walshift_scan_passes_total{cluster_name="failing"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, alertstate, cluster_name) (ALERTS)
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="WalshiftStandbyNearReseed", alertstate="firing", cluster_name="failing"}', value: 1}
          - {labels: '{alertname="WalshiftArchiveLagging", alertstate="firing", cluster_name="failing"}', value: 1}
          - {labels: '{alertname="WalshiftArchiveGap", alertstate="firing", cluster_name="failing"}', value: 1}
          - {labels: '{alertname="WalshiftCorruptionFound", alertstate="firing", cluster_name="failing"}', value: 1}
          - {labels: '{alertname="WalshiftScanStalled", alertstate="pending", cluster_name="failing"}', value: 1}

  - name: slots
    interval: 1m
    input_series:
      - {series: 'walshift_idle_slot_timeout_seconds{cluster_name="healthy"}', values: "0"}
      - {series: 'walshift_slot_inactive_seconds{cluster_name="healthy", slot="current"}', values: "60"}
      - {series: 'walshift_slot_retained_wal_bytes{cluster_name="healthy", slot="current"}', values: "40"}
      - {series: 'walshift_slot_safe_wal_bytes{cluster_name="healthy", slot="current"}', values: "60"}
      - {series: 'walshift_idle_slot_timeout_seconds{cluster_name="failing"}', values: "1800"}
      - {series: 'walshift_slot_inactive_seconds{cluster_name="failing", slot="idle"}', values: "901"}
      - {series: 'walshift_slot_inactive_seconds{cluster_name="failing", slot="lagging"}', values: "0"}
      - {series: 'walshift_slot_retained_wal_bytes{cluster_name="failing", slot="lagging"}', values: "60"}
      - {series: 'walshift_slot_safe_wal_bytes{cluster_name="failing", slot="lagging"}', values: "40"}
      - {series: 'walshift_slot_lag_seconds{cluster_name="healthy", node_name="a", slot="current"}', values: "60"}
      - {series: 'walshift_slot_lag_seconds{cluster_name="healthy", node_name="isolated", slot="current"}', values: "900"}
      - {series: 'walshift_slot_lag_seconds{cluster_name="failing", slot="lagging"}', values: "301"}
      - {series: 'walshift_slot_invalidated{cluster_name="failing", slot="invalid"}', values: "1"}
    promql_expr_test:
      - expr: count by (alertname, slot) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="WalshiftSlotInactive", slot="idle"}', value: 1}
          - {labels: '{alertname="WalshiftSlotNearInvalidation", slot="idle"}', value: 1}
          - {labels: '{alertname="WalshiftSlotNearInvalidation", slot="lagging"}', value: 1}
          - {labels: '{alertname="WalshiftSlotLagging", slot="lagging"}', value: 1}
          - {labels: '{alertname="WalshiftSlotInvalidated", slot="invalid"}', value: 1}

  - name: clusters with equal names, of which the first has a switchover
    interval: 1m
    input_series:
      - {series: 'walshift_role{cluster_name="c", system_identifier="1", node_name="a", role="primary"}', values: 1x5}
      - {series: 'walshift_role{cluster_name="c", system_identifier="1", node_name="b", role="primary"}', values: 0x4 1}
      - {series: 'walshift_role{cluster_name="c", system_identifier="2", node_name="a", role="primary"}', values: 0x5}
      - {series: 'walshift_role{cluster_name="c", system_identifier="3", node_name="a", role="primary"}', values: 1x5}
      - {series: 'walshift_role{cluster_name="c", system_identifier="3", node_name="b", role="primary"}', values: 1x5}
      - {series: 'walshift_problem{system_identifier="1"}', values: 0x5}
      - {series: 'walshift_problem{system_identifier="2", code="no_data"}', values: 1x5}
      - {series: 'walshift_certificate_expiry_timestamp_seconds{system_identifier="1"}', values: 1300000x5}
      - {series: 'walshift_certificate_expiry_timestamp_seconds{system_identifier="3"}', values: 1200000x5}
    promql_expr_test:
      - expr: count by (alertname, system_identifier) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="WalshiftNoPrimary", system_identifier="2"}', value: 1}
          - {labels: '{alertname="WalshiftProblem", system_identifier="2"}', value: 1}
          - {labels: '{alertname="WalshiftSeveralPrimaries", system_identifier="3"}', value: 1}
          - {labels: '{alertname="WalshiftCertificateExpiring", system_identifier="3"}', value: 1}
