"""The LSN that a consumer must reach to have a transactional message."""

import pytest


@pytest.mark.parametrize("server_name", ["shared_node", "postgres"])
def test_only_the_lsn_after_the_commit_covers_a_message(request, server_name):
    server = request.getfixturevalue(server_name)
    server.execute("CREATE TABLE items (id int)")
    server.execute("SELECT pg_create_logical_replication_slot('markers', 'test_decoding')")
    with server.connect(autocommit=False) as session:
        [(returned_lsn,)] = session.execute("SELECT pg_logical_emit_message(true, 'marker', 'x')")
        server.execute("INSERT INTO items VALUES (1)")
        # With skip-empty-xacts, PostgreSQL 15 omits the COMMIT of a transaction without rows.
        rows = [("table",)] if server_name == "postgres" else []
        if rows:
            session.execute("INSERT INTO items VALUES (2)")
    committed_lsn = server.fetch_value("SELECT pg_current_wal_lsn()")
    changes = server.execute(
        "SELECT split_part(data, ' ', 1) FROM pg_logical_slot_peek_changes('markers', NULL, NULL,"
        " 'skip-empty-xacts', '1') WHERE data !~ '^BEGIN' AND lsn BETWEEN %s AND %s",
        [returned_lsn, committed_lsn])
    assert changes == [("table",), ("COMMIT",), ("message:",), *rows, ("COMMIT",)]
