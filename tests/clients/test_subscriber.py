"""A stock PostgreSQL server subscribes to a Walshift cluster."""

import pytest

from harness.system import wait_until
from tests.integration.slot_support import get_slot_column


def read_tables(server):
    return [server.execute(f"TABLE {table} ORDER BY 1") for table in ("orders", "events")]


def wait_for_table_copies(subscriber):
    statement = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"
    wait_until(lambda: subscriber.fetch_value(statement), "the table copies")


@pytest.fixture
def subscriber(postgres):
    postgres.execute("ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'")
    postgres.execute("""
        SELECT pg_reload_conf();
        DROP TABLE IF EXISTS orders, events;
        CREATE TABLE orders (order_id bigint PRIMARY KEY, address text, revision integer);
        CREATE TABLE events (event_id bigint PRIMARY KEY, order_id bigint)""")
    return postgres


@pytest.mark.parametrize("role, options", [
    ("primary", "binary = false"), ("cascading_standby", "binary = true, streaming = true")])
def test_subscription_survives_failover_and_new_column(cluster, order_load, make_cluster_dsn,
                                                       subscriber, role, options):
    primary = cluster.get_primary()
    publisher = primary if role == "primary" else cluster.get_cascading_standby()
    primary.execute("CREATE PUBLICATION all_tables FOR ALL TABLES")
    cluster.wait_for_replay()
    assert publisher.get_wal_level() == "replica"

    subscriber.execute(f"CREATE SUBSCRIPTION from_{role} CONNECTION '{make_cluster_dsn(publisher)}'"
                       f" PUBLICATION all_tables WITH ({options})")
    wait_for_table_copies(subscriber)
    assert publisher.get_wal_level() == "logical"
    assert subscriber.execute("SELECT apply_error_count, sync_error_count "
                              "FROM pg_stat_subscription_stats") == [(0, 0)]

    primary.kill()
    order_load.wait_for_commits(100)
    for server in subscriber, cluster.get_primary():
        server.execute("ALTER TABLE orders ADD COLUMN shipped_at timestamptz")
    cluster.get_primary().execute("UPDATE orders SET shipped_at = now() WHERE order_id < 100")
    order_load.wait_for_commits(100)
    order_load.stop()
    expected_tables = read_tables(cluster.get_primary())
    wait_until(lambda: read_tables(subscriber) == expected_tables, "equal tables")

    subscriber.execute(f"DROP SUBSCRIPTION from_{role}")
    cluster.wait_for_wal_level("replica")


def test_subscription_with_row_filter_and_added_table(cluster, order_load, make_cluster_dsn,
                                                      subscriber):
    primary = cluster.get_primary()
    primary.execute("CREATE PUBLICATION part FOR TABLE orders (order_id, revision) "
                    "WHERE (order_id % 2 = 0)")
    has_new_options = int(subscriber.fetch_value("SHOW server_version_num")) >= 170000
    options = "WITH (origin = none, failover = true)" if has_new_options else ""
    subscriber.execute(f"CREATE SUBSCRIPTION part CONNECTION '{make_cluster_dsn(primary)}' "
                       f"PUBLICATION part {options}")
    wait_for_table_copies(subscriber)
    primary.execute("ALTER PUBLICATION part ADD TABLE events")
    subscriber.execute("ALTER SUBSCRIPTION part REFRESH PUBLICATION")
    wait_for_table_copies(subscriber)
    order_load.wait_for_commits(100)
    order_load.stop()
    orders, events = read_tables(primary)
    orders = [(order_id, None, revision) for order_id, _, revision in orders if order_id % 2 == 0]
    wait_until(lambda: read_tables(subscriber) == [orders, events], "equal tables")
    subscriber.execute("DROP SUBSCRIPTION part")


def create_subscription(subscriber, node, publication_names):
    subscriber.execute(f"""CREATE SUBSCRIPTION feed CONNECTION 'host=127.0.0.1 port={node.port}
        user=postgres password={node.password}' PUBLICATION {publication_names}""")
    wait_for_table_copies(subscriber)


def wait_for_rows(subscriber, expected):
    wait_until(lambda: subscriber.execute("TABLE notes ORDER BY 1") == expected, f"{expected}")


@pytest.fixture
def notes(node, subscriber):
    """Creates the table on both servers."""
    for server in node, subscriber:
        server.execute("DROP TABLE IF EXISTS notes; CREATE TABLE notes (id int, body text)")
    yield
    subscriber.execute("DROP SUBSCRIPTION IF EXISTS feed")


def test_subscriber_gets_only_the_columns_of_the_selecting_publication(node, subscriber, notes):
    node.execute("CREATE PUBLICATION ids FOR TABLE notes (id); CREATE PUBLICATION bodies")
    create_subscription(subscriber, node, "ids, bodies")
    node.execute("INSERT INTO notes VALUES (0, 'secret')")
    wait_for_rows(subscriber, [(0, None)])
    node.execute("ALTER PUBLICATION bodies ADD TABLE notes (id, body) WHERE (id = 2)")
    node.execute("INSERT INTO notes VALUES (1, 'secret'), (2, 'public'), (3, 'secret')")
    wait_for_rows(subscriber, [(0, None), (1, None), (2, "public"), (3, None)])


def test_failing_row_filter_stops_a_subscriber_without_the_row(node, subscriber, notes):
    node.execute("CREATE PUBLICATION tenant FOR TABLE notes WHERE (10 / id > 0)")
    create_subscription(subscriber, node, "tenant")
    node.execute("INSERT INTO notes VALUES (1, 'public')")
    wait_for_rows(subscriber, [(1, "public")])
    node.execute("INSERT INTO notes VALUES (2, 'public'), (0, 'secret')")
    wait_until(lambda: get_slot_column(node, "feed", "invalidation_reason") == "row_filter_failed",
               "the invalidation", 10)
    assert subscriber.execute("TABLE notes") == [(1, "public")]


@pytest.mark.parametrize("statements", [
    ["ALTER PUBLICATION feed SET TABLE notes WHERE (id > 0)"],
    ["ALTER PUBLICATION feed SET (publish = 'insert')"],
    ["ALTER TABLE notes RENAME TO renamed", "ALTER TABLE renamed RENAME TO notes"]])
def test_second_copy_of_a_table_has_no_duplicates(node, subscriber, notes, statements):
    node.execute("CREATE PUBLICATION feed FOR TABLE notes")
    create_subscription(subscriber, node, "feed")
    node.execute("INSERT INTO notes VALUES (1)")
    wait_for_rows(subscriber, [(1, None)])
    for statement in statements:
        node.execute(statement)
    subscriber.execute("DROP TABLE notes; CREATE TABLE notes (id int, body text)")
    node.execute("INSERT INTO notes VALUES (2)")
    subscriber.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION")
    wait_for_table_copies(subscriber)
    node.execute("INSERT INTO notes VALUES (3)")
    wait_until(lambda: subscriber.execute("SELECT FROM notes WHERE id = 3"), "the last row")
    assert subscriber.execute("SELECT id FROM notes ORDER BY 1") == [(1,), (2,), (3,)]


def test_subscription_without_a_copy_gets_a_backfill(cluster, order_load, make_cluster_dsn,
                                                     subscriber):
    def wait_for_backfill():
        wait_until(lambda: cluster.get_primary().fetch_value(
            "SELECT backfill_state FROM walshift_slots") == "done", "the backfill")

    primary = cluster.get_primary()
    primary.execute("CREATE PUBLICATION all_tables FOR ALL TABLES")
    order_load.wait_for_commits(100)
    for node in cluster.nodes:
        node.execute("SELECT injection_points_attach('backfill_small_chunks', 'hold')")
    dsn = make_cluster_dsn(cluster.get_cascading_standby())
    subscriber.execute(f"CREATE SUBSCRIPTION filled CONNECTION '{dsn} options=-clogical_slot_"
                       "backfill=on' PUBLICATION all_tables WITH (copy_data = false)")
    wait_until(lambda: subscriber.execute("SELECT 1 FROM orders LIMIT 1"), "the first chunk")
    primary.kill()
    wait_for_backfill()
    subscriber.execute("UPDATE orders SET address = 'damaged'")
    cluster.get_primary().execute("SELECT walshift_resync_table('filled', 'orders')")
    order_load.wait_for_commits(100)
    order_load.stop()
    wait_for_backfill()
    expected_tables = read_tables(cluster.get_primary())
    wait_until(lambda: read_tables(subscriber) == expected_tables, "equal tables")
    assert subscriber.fetch_value("SELECT count(*) FROM orders WHERE address = 'damaged'") == 0
    subscriber.execute("DROP SUBSCRIPTION filled")
