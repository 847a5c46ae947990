SELECT count(*) FROM pg_current_xact_id()
SELECT s::text ~ '^\d+:\d+:[\d,]*$', pg_typeof(s) FROM pg_current_snapshot() s
SELECT pg_snapshot_xmin(pg_current_snapshot()) <= pg_current_xact_id()
