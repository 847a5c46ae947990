"""Held snapshots in pg_stat_activity, and pg_stat_progress_copy."""

from harness.system import wait_until
from tests.integration.slot_support import open_cursor

PROGRESS = ("SELECT relid::regclass::text, command, type, bytes_processed, tuples_processed "
            "FROM pg_stat_progress_copy")


def list_holders(node):
    return node.execute("SELECT backend_xmin::text, query FROM pg_stat_activity "
                        "WHERE backend_xmin IS NOT NULL ORDER BY query")


def test_exported_and_imported_snapshots_are_shown(start_cluster):
    node = start_cluster(1).nodes[0]
    command = "CREATE_REPLICATION_SLOT feed LOGICAL pgoutput (SNAPSHOT 'export')"
    with open_cursor(node) as exporter, node.connect() as importer:
        exporter.execute(command)
        statement = f"SET TRANSACTION SNAPSHOT '{exporter.fetchone()[2]}'"
        node.execute("CREATE TABLE items (id int)")
        importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        importer.execute(statement)
        [(xmin, _)] = holders = list_holders(node)[:1]
        assert list_holders(node) == holders + [(xmin, statement)] and holders == [(xmin, command)]
        assert importer.execute(
            "SELECT pg_snapshot_xmin(pg_current_snapshot())::text").fetchone() == (xmin,)
        assert node.fetch_value("SELECT age(%s::xid)", [xmin]) > 0
        exporter.execute("IDENTIFY_SYSTEM")
        importer.execute("COMMIT")
        assert list_holders(node) == []


def test_copy_shows_its_progress(start_cluster):
    node = start_cluster(1).nodes[0]
    node.execute("CREATE TABLE items (id int)")
    with node.connect() as connection:
        with connection.cursor().copy("COPY items FROM STDIN") as copy:
            copy.write(b"10\n20\n")
            connection.pgconn.flush()
            wait_until(lambda: node.execute(PROGRESS) == [("items", "COPY FROM", "PIPE", 6, 2)])
        assert node.execute(PROGRESS) == []
        statement = "COPY (SELECT 'abc' FROM generate_series(1, 1000000000)) TO STDOUT"
        connection.pgconn.send_query(statement.encode())
        [(table, command, _, size, row_count)] = wait_until(
            lambda: node.execute(PROGRESS + " WHERE tuples_processed > 1000"))
        assert (table, command) == ("-", "COPY TO") and size > 4000 and row_count > 1000
        assert [query for _, query in list_holders(node)] == [statement]
        connection.close()
    wait_until(lambda: not node.execute(PROGRESS) and not list_holders(node))
