SELECT count(*) > 0 FROM pg_settings WHERE coalesce(unit, '') || coalesce(short_desc, '') || vartype <> '' AND NOT pending_restart
SELECT count(*) >= 0 FROM pg_locks l LEFT JOIN pg_stat_get_activity(NULL) a ON a.pid = l.pid WHERE coalesce(nullif(l.database, 0), a.datid) > 0 AND lower(l.mode) <> '' AND l.granted
SELECT count(*) FROM pg_stat_get_activity(pg_backend_pid()) WHERE state_change <= clock_timestamp()
SELECT greatest(0, extract(epoch FROM now() - pg_last_xact_replay_timestamp())), EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')
SELECT pg_wal_lsn_diff(pg_current_wal_lsn(), pg_lsn('0/0'))::float > 0, coalesce(confirmed_flush_lsn, '0/0') - '0/0' > 0 FROM pg_replication_slots
SELECT archived_count, failed_count, extract(epoch FROM now() - last_archived_time) FROM pg_stat_archiver
SELECT num_nulls(buffers_clean, maxwritten_clean, buffers_alloc, stats_reset) FROM pg_stat_bgwriter
SELECT num_nulls(datid, numbackends, xact_commit, xact_rollback, blks_read, blks_hit, tup_returned, tup_fetched, tup_inserted, tup_updated, tup_deleted, conflicts, temp_files, temp_bytes, deadlocks, blk_read_time, blk_write_time, active_time) FROM pg_stat_database WHERE datname = 'postgres'
SELECT relid::regclass::text, param1, param20 FROM pg_stat_get_progress_info('VACUUM') WHERE false
SELECT wal_records > 0, wal_bytes > 0, num_nulls(wal_fpi, wal_buffers_full, stats_reset), coalesce(current_setting('track_wal_io_timing', true)::boolean, false) FROM pg_stat_wal
SELECT schemaname, relname, pg_table_size(relid) > 0, num_nulls(n_tup_hot_upd, n_live_tup, n_dead_tup, n_mod_since_analyze, coalesce(last_vacuum, last_autovacuum, last_analyze, last_autoanalyze, '1970-01-01Z'), vacuum_count, autovacuum_count, analyze_count, autoanalyze_count) < 9 FROM pg_stat_user_tables
SELECT relname, coalesce(heap_blks_read, heap_blks_hit, idx_blks_read, idx_blks_hit, toast_blks_read, toast_blks_hit, tidx_blks_read, tidx_blks_hit) FROM pg_statio_user_tables -- => items|
SELECT count(*) > 0, sum(size) > 0 FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$'
