"""Walshift subscribes to PostgreSQL, and to another Walshift."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from bench.migration import add_password, wait_for_subscriber
from harness.cluster import Cluster
from harness.postgres import start_postgres
from harness.system import run_command, wait_until
from tests.integration.slot_support import hold_injection_point

LARGE_TEXT = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 1000) AS i)"


class Link:
    """A publisher with the publication `changes`, and a subscriber with the subscription `feed`."""

    def __init__(self, publisher, subscriber):
        self.publisher, self.subscriber = publisher, subscriber
        self.connection_literal = f"$${publisher.dsn}$$"

    def execute_on_both(self, statement):
        for server in self.publisher, self.subscriber:
            server.execute(statement)

    def subscribe(self, tables="ALL TABLES", options="enabled"):
        self.publisher.execute(f"CREATE PUBLICATION changes FOR {tables}")
        self.subscriber.execute(f"CREATE SUBSCRIPTION feed CONNECTION {self.connection_literal} "
                                f"PUBLICATION changes WITH ({options})")

    def alter_subscription(self, *actions):
        for action in actions:
            self.subscriber.execute(f"ALTER SUBSCRIPTION feed {action}")

    def read_applied_rows(self, query="TABLE items ORDER BY 1"):
        wait_for_subscriber(self.publisher, self.subscriber, 60)
        return self.subscriber.execute(query)

    def assert_equal_rows(self, query="TABLE items ORDER BY 1"):
        assert self.read_applied_rows(query) == self.publisher.execute(query)

    def wait_for_error(self, text):
        return wait_until(lambda: self.subscriber.execute(
            "SELECT error, failed_lsn FROM walshift_subscriptions WHERE strpos(error, %s) > 0",
            [text]), f"the error {text}")[0]

    def has_problem(self):
        return any(problem["code"] == "subscription_stopped"
                   for problem in self.subscriber.get_status()["problems"])

    def wait_for_idle_slots(self):
        wait_until(lambda: not self.publisher.execute(
            "SELECT FROM pg_replication_slots WHERE active"), "idle slots")


def generate_link(publisher, subscriber):
    link = Link(publisher, subscriber)
    link.execute_on_both("CREATE TABLE items (id int PRIMARY KEY, body text)")
    yield link
    for (name,) in subscriber.execute("SELECT subname FROM pg_subscription"):
        subscriber.execute(f"DROP SUBSCRIPTION {name}")
    link.execute_on_both("DROP PUBLICATION IF EXISTS changes, others; "
                         "DROP TABLE IF EXISTS items, details; DROP TYPE IF EXISTS color; "
                         "DROP DOMAIN IF EXISTS amount")
    wait_until(lambda: not publisher.execute("TABLE pg_replication_slots"), "no slot")
    wait_until(lambda: not link.has_problem(), "no problem")


@pytest.fixture(scope="module")
def walshift(start_shared_cluster):
    return start_shared_cluster(1).nodes[0]


@pytest.fixture(params=["postgres", "walshift"])
def link(request, shared_node):
    yield from generate_link(request.getfixturevalue(request.param), shared_node)


@pytest.fixture
def postgres_link(postgres, shared_node):
    yield from generate_link(postgres, shared_node)


@pytest.mark.parametrize("identity", ["PRIMARY KEY (id, month)", "CHECK (true)"])
def test_rows_are_routed_to_other_partitions(link, identity):
    link.execute_on_both(f"CREATE TABLE details (id int, month int, body text, {identity}) "
                         "PARTITION BY RANGE (month)")
    for server, boundary in (link.publisher, 3), (link.subscriber, 6):
        server.execute(f"""
            CREATE TABLE details_old PARTITION OF details FOR VALUES FROM (0) TO ({boundary});
            CREATE TABLE details_new (body text, month int NOT NULL, id int NOT NULL,
                CONSTRAINT details_check CHECK (true));
            ALTER TABLE details ATTACH PARTITION details_new DEFAULT""")
    for table in ["details", "details_old", "details_new"] * ("CHECK" in identity):
        link.publisher.execute(f"ALTER TABLE {table} REPLICA IDENTITY FULL")
    link.publisher.execute(f"INSERT INTO details SELECT n, n, {LARGE_TEXT} "
                           "FROM generate_series(0, 9) n")
    link.subscribe("TABLE details WITH (publish_via_partition_root)")
    for statement in ["SELECT", "UPDATE details SET month = month + 2; DELETE FROM details "
                      "WHERE id IN (0, 9)", "TRUNCATE details; INSERT INTO details VALUES (1, 7)"]:
        link.publisher.execute(statement)
        link.assert_equal_rows("TABLE details ORDER BY 1")


def test_values_keep_their_meaning_in_copy_and_stream(link):
    link.execute_on_both("""
        CREATE TYPE color AS ENUM ('red', 'green');
        CREATE TABLE details (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, "Odd ""name" text,
            amount numeric(9, 2), ratio float8, bytes bytea, due timestamptz, period interval,
            document jsonb, tags text[], colors color[])""")
    insert = r"""INSERT INTO details VALUES (DEFAULT, E'a\tb\n\\N ü', 1.5, 0.1::float8 + 0.2,
        '\x00ff', now(), '-1 day 2 hours', '{"a": [1]}', '{"x y",NULL}', '{green}');
        INSERT INTO details DEFAULT VALUES"""
    link.publisher.execute(insert)
    link.subscribe()
    link.assert_equal_rows("TABLE details ORDER BY 1")
    link.publisher.execute(f"{insert}; UPDATE details SET amount = id")
    link.assert_equal_rows("TABLE details ORDER BY 1")


def test_copy_keeps_a_byte_order_mark_in_its_first_value(link):
    link.execute_on_both("CREATE TABLE details (body text)")
    link.publisher.execute(r"INSERT INTO details VALUES (E'\uFEFFa'), (''), (E'\uFEFF')")
    link.subscribe()
    link.assert_equal_rows("SELECT body FROM details ORDER BY length(body)")


@pytest.mark.parametrize("identity", ["DEFAULT", "FULL", "USING INDEX details_code_key"])
def test_updates_keep_large_values_and_change_keys(link, identity):
    link.execute_on_both("CREATE TABLE details (id int PRIMARY KEY, code text NOT NULL UNIQUE, "
                         "revision int, body text)")
    link.publisher.execute(f"ALTER TABLE details REPLICA IDENTITY {identity}; INSERT INTO details "
                           f"SELECT n, n, 0, {LARGE_TEXT} FROM generate_series(1, 3) AS n")
    link.subscribe()
    link.assert_equal_rows("TABLE details ORDER BY 1")
    link.publisher.execute(f"""
        INSERT INTO details VALUES (4, '4', 0, {LARGE_TEXT});
        UPDATE details SET revision = 1;
        UPDATE details SET id = -id, code = code || 'x' WHERE id > 1;
        UPDATE details SET revision = 2;
        DELETE FROM details WHERE id = -3""")
    link.assert_equal_rows("TABLE details ORDER BY 1")


@pytest.mark.parametrize("has_index", [False, True])
def test_full_identity_changes_one_of_equal_rows(link, has_index):
    link.execute_on_both("CREATE TABLE details (id int, amount numeric, document json)")
    if has_index:
        link.subscriber.execute("CREATE INDEX ON details (id)")
    link.publisher.execute("""
        ALTER TABLE details REPLICA IDENTITY FULL;
        CREATE SEQUENCE counter OWNED BY details.id;
        INSERT INTO details VALUES (NULL, 1, '{}'), (NULL, 1, '{}'), (NULL, 1, '{}'),
            (2, 1.0, NULL), (2, 1.00, NULL)""")
    link.subscribe()
    query = "SELECT id, amount::text, document::text FROM details ORDER BY 1, 2"
    link.assert_equal_rows(query)
    link.publisher.execute("""
        UPDATE details SET id = 7 WHERE nextval('counter') = 1;
        DELETE FROM details WHERE amount::text = '1.00' OR nextval('counter') = 7""")
    link.assert_equal_rows(query)


def test_column_list_and_row_filter_with_other_local_columns(link):
    link.publisher.execute("""
        CREATE TABLE details (id int PRIMARY KEY, secret text, amount int);
        INSERT INTO details VALUES (1, 's', 1), (11, 's', 2), (12, 's', 3)""")
    link.subscriber.execute("CREATE TABLE details (note text DEFAULT 'new', amount numeric(5, 1), "
                            "id bigint PRIMARY KEY)")
    link.subscribe("TABLE details (id, amount) WHERE (id > 10)")
    query = "SELECT id, amount::text, note FROM details ORDER BY 1"
    assert link.read_applied_rows(query) == [(11, "2.0", "new"), (12, "3.0", "new")]
    link.subscriber.execute("UPDATE details SET note = 'seen'")
    link.publisher.execute("UPDATE details SET amount = amount + 1, "
                           "id = CASE id WHEN 1 THEN 21 WHEN 11 THEN 2 ELSE id END")
    assert link.read_applied_rows(query) == [(12, "4.0", "seen"), (21, "2.0", "new")]


def test_foreign_keys_are_not_checked_and_truncation_applies(link):
    link.execute_on_both("CREATE TABLE details (id int PRIMARY KEY, "
                         "item_id int REFERENCES items ON DELETE CASCADE)")
    link.publisher.execute("INSERT INTO items SELECT generate_series(1, 3); "
                           "INSERT INTO details SELECT id, id FROM items")
    link.subscribe()
    query = "SELECT id, 0 FROM items UNION ALL TABLE details ORDER BY 1, 2"
    link.assert_equal_rows(query)
    link.publisher.execute("DELETE FROM items WHERE id = 1")
    link.assert_equal_rows(query)
    link.publisher.execute("INSERT INTO items VALUES (4); TRUNCATE items CASCADE; "
                           "INSERT INTO items VALUES (2); UPDATE items SET id = 5")
    assert link.read_applied_rows(query) == [(5, 0)]
    assert link.subscriber.execute("SELECT apply_error_count, sync_error_count, "
                                   "confl_delete_missing FROM pg_stat_subscription_stats") == [
        (0, 0, 0)]


def test_conflict_stops_before_its_transaction_until_repaired_or_skipped(link):
    link.subscribe()
    link.assert_equal_rows()
    link.alter_subscription("DISABLE")
    link.subscriber.execute("INSERT INTO items VALUES (3, 'local')")
    for values in "(1)", "(2), (3)", "(4)":
        link.publisher.execute(f"INSERT INTO items VALUES {values}")
    link.alter_subscription("ENABLE")
    error, failed_lsn = link.wait_for_error("23505")
    assert all(text in error for text in ["(id)=(3)", "public.items", failed_lsn])
    assert link.subscriber.execute("SELECT id FROM items ORDER BY 1") == [(1,), (3,)]
    wait_until(link.has_problem, "the problem")
    link.alter_subscription(f"SKIP (lsn = '{failed_lsn}')")
    assert link.read_applied_rows() == [(1, None), (3, "local"), (4, None)]
    assert link.subscriber.fetch_value("SELECT subskiplsn FROM pg_subscription") == "0/0"

    link.publisher.execute("UPDATE items SET body = 'new'")
    link.wait_for_error("the row to update does not exist; Replica identity (id)=(2)")
    link.subscriber.execute("INSERT INTO items VALUES (2)")
    link.assert_equal_rows()
    wait_until(lambda: not link.has_problem(), "no problem")


def test_disable_on_error_and_a_new_column(link):
    link.subscribe(options="disable_on_error")
    link.assert_equal_rows()
    link.publisher.execute("ALTER TABLE items ADD size int; INSERT INTO items VALUES (1, '', 2)")
    wait_until(lambda: not link.subscriber.fetch_value("SELECT subenabled FROM pg_subscription"))
    link.wait_for_error('missing replicated column "size"')
    wait_until(link.has_problem, "the problem")
    link.subscriber.execute("ALTER TABLE items ADD size int")
    link.alter_subscription("ENABLE")
    link.assert_equal_rows()


def test_copy_checks_constraints_and_leaves_no_rows_after_a_failure(link):
    link.publisher.execute("INSERT INTO items SELECT generate_series(1, 10)")
    link.subscriber.execute("ALTER TABLE items ADD CONSTRAINT small CHECK (id < 10)")
    link.subscribe()
    assert "copy of table public.items" in link.wait_for_error("23514")[0]
    assert link.subscriber.execute("TABLE items") == []
    link.subscriber.execute("ALTER TABLE items DROP CONSTRAINT small")
    link.assert_equal_rows()


def test_publication_changes_add_and_remove_tables(link):
    link.execute_on_both("CREATE TABLE details (id int PRIMARY KEY)")
    link.publisher.execute("CREATE PUBLICATION others; INSERT INTO details VALUES (1)")
    link.subscribe("TABLE items")
    link.alter_subscription("ADD PUBLICATION others")
    link.publisher.execute("ALTER PUBLICATION others ADD TABLE details")
    link.publisher.execute("INSERT INTO details VALUES (2)")
    assert link.read_applied_rows("TABLE details") == []
    link.alter_subscription("REFRESH PUBLICATION", "DROP PUBLICATION changes")
    link.publisher.execute("INSERT INTO details VALUES (3); INSERT INTO items VALUES (1)")
    link.assert_equal_rows("TABLE details ORDER BY 1")
    link.alter_subscription("SET PUBLICATION changes WITH (copy_data = false)",
                            f"CONNECTION {link.connection_literal}", "OWNER TO postgres",
                            "SET (binary, streaming = off)", "RENAME TO renamed")
    link.publisher.execute("INSERT INTO items VALUES (2)")
    assert link.read_applied_rows() == [(2, None)]
    assert link.subscriber.execute(
        "SELECT subname, subslotname, subpublications, subbinary, srrelid::regclass::text "
        "FROM pg_subscription, pg_subscription_rel") == [
            ("renamed", "feed", ["changes"], True, "items")]


def test_slots_see_applied_changes_unless_they_ask_for_local_ones(postgres_link):
    link = postgres_link
    link.publisher.execute("INSERT INTO items VALUES (1)")
    with link.subscriber.connect() as connection:
        def read_ids(is_local_only):
            return [int(text) for (text,) in connection.execute(
                r"SELECT substring(data FROM ':(\d+)') FROM pg_logical_slot_peek_changes('audit', "
                f"NULL, NULL, 'only-local', '{is_local_only}') WHERE data ~ '^table'")]

        connection.execute(
            "SELECT pg_create_logical_replication_slot('audit', 'test_decoding', true)")
        link.subscribe()
        link.assert_equal_rows()
        link.publisher.execute("INSERT INTO items VALUES (2)")
        link.assert_equal_rows()
        link.subscriber.execute("INSERT INTO items VALUES (3)")
        assert (read_ids(False), read_ids(True)) == ([1, 2, 3], [3])


def test_origin_none_prevents_a_loop(start_cluster):
    first, second = (start_cluster(1).nodes[0] for _ in range(2))
    links = Link(first, second), Link(second, first)
    links[0].execute_on_both("CREATE TABLE items (id int)")
    for link in links:
        link.subscribe(options="origin = none, copy_data = false")
    for index, link in enumerate(links):
        link.publisher.execute(f"INSERT INTO items VALUES ({index})")
    for link in 2 * links:
        assert link.read_applied_rows() == [(0,), (1,)]


def test_partitioned_and_generated_columns_of_postgresql(postgres_link):
    link = postgres_link
    link.publisher.execute("""
        CREATE TABLE details (id int, twice int GENERATED ALWAYS AS (2 * id) STORED)
            PARTITION BY LIST (id);
        CREATE TABLE all_details PARTITION OF details DEFAULT;
        CREATE PUBLICATION others FOR TABLE all_details;
        INSERT INTO details VALUES (1)""")
    link.subscriber.execute(
        "CREATE TABLE details (id int, twice int GENERATED ALWAYS AS (2 * id) STORED)")
    link.subscribe("TABLE details WITH (publish_via_partition_root)")
    link.alter_subscription("ADD PUBLICATION others")
    assert link.read_applied_rows("TABLE details") == [(1, 2)]
    link.publisher.execute("ALTER TABLE details ADD PRIMARY KEY (id)")
    link.publisher.execute("INSERT INTO details VALUES (2); UPDATE details SET id = 5 WHERE id = 1")
    link.assert_equal_rows("TABLE details ORDER BY 1")


def test_subscriber_computes_its_generated_columns(link):
    link.execute_on_both("ALTER TABLE items ADD size int GENERATED ALWAYS AS (length(body)) STORED")
    link.publisher.execute("INSERT INTO items VALUES (1, 'a'), (2, 'bb')")
    link.subscribe()
    link.assert_equal_rows()
    link.publisher.execute("INSERT INTO items VALUES (3, ''); UPDATE items SET body = 'four'")
    link.assert_equal_rows()


def test_advanced_slot_or_another_publisher_stops_the_subscription(postgres_link, walshift):
    link = postgres_link
    link.subscribe()
    link.assert_equal_rows()
    link.alter_subscription(f"CONNECTION $${walshift.dsn}$$")
    link.wait_for_error("the publisher has system identifier")
    link.wait_for_idle_slots()
    link.publisher.execute("INSERT INTO items VALUES (1)")
    link.publisher.execute("SELECT pg_replication_slot_advance('feed', pg_current_wal_lsn())")
    link.alter_subscription(f"CONNECTION {link.connection_literal}")
    link.wait_for_error('slot "feed" has advanced')


def test_only_superusers_manage_subscriptions_and_see_their_secrets(postgres_link):
    link = postgres_link
    link.subscriber.execute("""
        CREATE ROLE clerk; CREATE SEQUENCE private_counter; ALTER TABLE items OWNER TO clerk;
        ALTER TABLE items ADD number bigint DEFAULT nextval('private_counter')""")
    link.publisher.execute("INSERT INTO items VALUES (1)")
    link.subscribe()
    link.wait_for_error("permission denied for sequence")
    with link.subscriber.connect() as connection:
        connection.execute(f"ALTER SUBSCRIPTION feed CONNECTION {link.connection_literal}")
        assert link.subscriber.fetch_value(
            "SELECT query FROM pg_stat_activity WHERE pid = %s",
            [connection.info.backend_pid]) == "ALTER SUBSCRIPTION <redacted>"
        connection.execute("SET ROLE clerk")
        query = "SELECT subconninfo, error FROM pg_subscription, walshift_subscriptions"
        wait_until(lambda: list(connection.execute(query)) == [(None, "<insufficient privilege>")])
        for statement in ["CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = 0)",
                          "ALTER SUBSCRIPTION feed RENAME TO other", "DROP SUBSCRIPTION feed"]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(statement)


def test_invalid_statements_change_nothing(postgres_link, base_port):
    link = postgres_link
    link.subscribe("TABLE items")
    link.publisher.execute("CREATE TABLE details (); CREATE PUBLICATION others FOR TABLE details")
    create = f"CREATE SUBSCRIPTION other CONNECTION {link.connection_literal} PUBLICATION"
    alter = "ALTER SUBSCRIPTION feed"
    expected_rows = link.subscriber.execute("TABLE pg_subscription")
    for statement, expected_state in [
            (f"{create} missing", "42704"), (f"{create} others", "42P01"),
            (f"{create} changes, changes", "42710"), (f"BEGIN; {create} changes", "25001"),
            (f"{create} changes WITH (unknown)", "42601"),
            (f"{create} changes WITH (two_phase)", "0A000"),
            (f"{create} changes WITH (connect = false, enabled)", "42601"),
            (f"{create} changes WITH (slot_name = NONE)", "42601"),
            (f"{create} changes WITH (slot_name = 'a\"b')", "42602"),
            (f"{create} changes WITH (slot_name = feed)", "42710"),
            ("CREATE SUBSCRIPTION other CONNECTION 'malformed' PUBLICATION changes", "42601"),
            (f"CREATE SUBSCRIPTION other CONNECTION 'host=127.0.0.1 port={base_port}' "
             "PUBLICATION changes", "08006"),
            (f"{alter} SET (slot_name = NONE)", "55000"), (f"{alter} SET (origin = x)", "22023"),
            (f"{alter} SKIP (lsn = '0/1')", "22023"), (f"{alter} SKIP (lsn = 'x')", "22P02"),
            (f"{alter} DROP PUBLICATION changes", "42P17"), (f"{alter} RENAME TO feed", "42710"),
            (f"{alter} RENAME TO other; {alter} DISABLE", "42704"),
            ("BEGIN; DROP SUBSCRIPTION feed", "25001"), ("DROP SUBSCRIPTION other", "42704"),
            (f"BEGIN READ ONLY; {alter} DISABLE", "25006")]:
        with pytest.raises(psycopg.Error) as error:
            link.subscriber.execute(statement)
        assert error.value.sqlstate == expected_state, statement
    link.subscriber.execute("DROP SUBSCRIPTION IF EXISTS other")
    assert link.subscriber.execute("TABLE pg_subscription") == expected_rows


def test_restored_backup_leaves_the_slot_alone(postgres_link, walshift_binary, tmp_path, base_port):
    link = postgres_link
    link.subscribe()
    link.assert_equal_rows()
    run_command(walshift_binary, "backup", "create", "--dsn", link.subscriber.dsn,
                "--output-directory", tmp_path / "backup")
    link.alter_subscription("DISABLE")
    link.publisher.execute("INSERT INTO items VALUES (1)")
    run_command(walshift_binary, "backup", "restore", "--backup-directory", tmp_path / "backup",
                "--data-directory", tmp_path / "data", "--base-port", base_port, "--nodes", 1)
    with Cluster(walshift_binary, tmp_path / "data", base_port, 1) as restored:
        node = restored.get_primary()
        assert node.execute("SELECT subenabled, subslotname FROM pg_subscription") == [
            (False, None)]
        node.execute("DROP SUBSCRIPTION feed")
    link.alter_subscription("ENABLE")
    assert link.read_applied_rows() == [(1, None)]


def test_domains_addresses_and_inverted_indexes_survive_subscription_and_backup(
        link, walshift_binary, tmp_path, base_port):
    link.execute_on_both("""
        CREATE DOMAIN amount AS int CHECK (VALUE > 0);
        CREATE TABLE details (id amount PRIMARY KEY, address inet, bits varbit, tags int[]);
        CREATE INDEX ON details USING gin (tags)""")
    link.publisher.execute("INSERT INTO details VALUES (1, '10.0.0.1/8', '101', '{1,2}')")
    link.subscribe()
    link.assert_equal_rows("TABLE details")
    link.publisher.execute("INSERT INTO details VALUES (2, '::1', '', '{2,3}'); NOTIFY details;"
                           "UPDATE details SET tags = '{3,4}' WHERE id = 1")
    query = "SELECT * FROM details WHERE tags @> '{3}' ORDER BY id"
    link.assert_equal_rows(query)
    run_command(walshift_binary, "backup", "create", "--dsn", link.subscriber.dsn,
                "--output-directory", tmp_path / "backup")
    run_command(walshift_binary, "backup", "restore", "--backup-directory", tmp_path / "backup",
                "--data-directory", tmp_path / "data", "--base-port", base_port, "--nodes", 1)
    with Cluster(walshift_binary, tmp_path / "data", base_port, 1) as restored:
        node = restored.get_primary()
        assert node.execute(query) == link.publisher.execute(query)
        with pytest.raises(psycopg.errors.CheckViolation):
            node.execute("INSERT INTO details VALUES (0)")


def test_publisher_failover_loses_and_repeats_nothing(cluster, node):
    link = Link(add_password(cluster.make_primary_endpoint(), cluster.nodes[0].password), node)
    link.execute_on_both("CREATE TABLE items (id int)")
    link.subscribe()
    link.assert_equal_rows()
    with hold_injection_point(node, "subscription_before_confirmation") as wait_for_hits:
        link.publisher.execute("INSERT INTO items VALUES (1)")
        wait_for_hits()
        link.publisher.execute("INSERT INTO items SELECT generate_series(2, 200000)")
        cluster.get_primary().kill()
    cluster.get_primary().execute("INSERT INTO items VALUES (0)")
    link.assert_equal_rows("SELECT count(*), sum(id) FROM items")


@pytest.mark.parametrize("point", [
    "chunked_commit_before_commit", "subscription_before_confirmation"])
def test_large_transaction_applies_once_after_a_crash(postgres_link, point):
    link = postgres_link
    link.execute_on_both("CREATE TABLE details (id int, body text)")
    link.subscribe()
    link.assert_equal_rows()
    link.alter_subscription("DISABLE")
    link.publisher.execute("INSERT INTO details SELECT generate_series(1, 60000), repeat('x', 200)")
    with link.subscriber.connect(autocommit=False) as blocker:
        blocker.execute("LOCK TABLE details")
        link.alter_subscription("ENABLE")
        wait_until(lambda: link.subscriber.execute("SELECT FROM pg_locks WHERE NOT granted"))
        with hold_injection_point(link.subscriber, point) as wait_for_hits:
            blocker.commit()
            wait_for_hits()
            link.subscriber.kill()
    link.subscriber.start()
    link.assert_equal_rows("SELECT count(*), sum(id) FROM details")


def test_batches_of_a_backlog_build_on_each_other(postgres_link):
    link = postgres_link
    link.execute_on_both("CREATE TABLE details (id int, body text); CREATE INDEX ON details (id);"
                         "ALTER TABLE details REPLICA IDENTITY FULL")
    link.publisher.execute("INSERT INTO items VALUES (0); INSERT INTO details VALUES (0)")
    link.subscribe()
    link.assert_equal_rows()
    link.alter_subscription("DISABLE")
    link.publisher.execute("""DO $$ BEGIN FOR i IN 1..3000 LOOP
        UPDATE items SET id = i, body = repeat(md5(i::text), 100);
        UPDATE details SET id = i;
        IF i % 700 = 0 THEN TRUNCATE details; INSERT INTO details VALUES (i); END IF;
        COMMIT; END LOOP; END $$""")
    link.wait_for_idle_slots()
    link.alter_subscription("ENABLE")
    link.assert_equal_rows("TABLE items UNION ALL TABLE details")
    assert not link.subscriber.fetch_value(
        "SELECT apply_error_count FROM pg_stat_subscription_stats")


def test_forced_primary_continues_only_with_a_new_slot_name(postgres_link, cluster):
    link = Link(postgres_link.publisher, primary := cluster.get_primary())
    primary.execute("CREATE TABLE items (id int, body text)")
    link.subscribe()
    link.assert_equal_rows()
    cluster.kill(standbys := cluster.get_standbys())
    wait_until(lambda: primary.get_status()["role"] != "primary", "the end of the lease")
    link.publisher.execute("INSERT INTO items VALUES (1)")
    cluster.run_command("force-primary", "--to", primary.name, "--accept-data-loss")
    primary.pid = primary.get_status()["pid"]
    for standby in standbys:
        shutil.rmtree(standby.directory)
    cluster.start()
    assert cluster.get_primary() is primary
    assert primary.execute("SELECT subenabled, subslotname FROM pg_subscription") == [(False, None)]
    link.alter_subscription("SET (slot_name = feed)", "ENABLE")
    assert link.read_applied_rows() == [(1, None)]
    primary.execute("DROP SUBSCRIPTION feed")


@contextlib.contextmanager
def delay_copy_of_details(link):
    """Yields after the snapshot, while all four copy threads wait for other tables."""
    names = [f"early_{index}" for index in range(4)]
    link.execute_on_both("".join(f"CREATE TABLE {name} ();" for name in names))
    link.subscriber.execute("CREATE TABLE details (id int, amount int)")
    with link.subscriber.connect(autocommit=False) as blocker:
        blocker.execute(f"LOCK TABLE {', '.join(names)}")
        link.subscribe(f"TABLE {', '.join(names)}, details WITH (publish_via_partition_root)")
        wait_until(lambda: len(link.subscriber.execute(
            "SELECT FROM pg_locks WHERE NOT granted")) == len(names), "the copies")
        yield
    try:
        wait_for_subscriber(link.publisher, link.subscriber, 60)
    finally:
        link.execute_on_both(f"DROP TABLE {', '.join(names)}")


def test_copy_has_the_rows_of_a_table_that_is_rewritten_after_the_snapshot(link):
    link.publisher.execute("CREATE TABLE details AS SELECT n AS id, n AS amount "
                           "FROM generate_series(1, 1000) AS n")
    with delay_copy_of_details(link):
        link.publisher.execute("ALTER TABLE details ALTER amount TYPE bigint")
    link.assert_equal_rows("SELECT count(*), sum(id) FROM details")


def test_copy_has_the_rows_of_a_partition_that_is_rewritten_after_the_snapshot(postgres_link):
    link = postgres_link
    link.publisher.execute("""
        CREATE TABLE details (id int, amount int) PARTITION BY LIST (id);
        CREATE TABLE some_details PARTITION OF details DEFAULT PARTITION BY LIST (amount);
        CREATE TABLE leaf_details PARTITION OF some_details DEFAULT;
        INSERT INTO details SELECT generate_series(1, 1000)""")
    with delay_copy_of_details(link):
        link.publisher.execute("ALTER TABLE leaf_details SET UNLOGGED; "
                               "ALTER TABLE leaf_details SET LOGGED")
    link.assert_equal_rows("SELECT count(*), sum(id) FROM details")


@pytest.fixture
def start_publishers(postgres_binary_directory, node):
    """Returns a new PostgreSQL cluster with asynchronous standbys, and a link to its primary."""
    def start_linked_cluster(node_count=1):
        publishers = stack.enter_context(start_postgres(
            postgres_binary_directory, node_count,
            {"fsync": "off", "synchronous_standby_names": "", "hot_standby_feedback": "on"}))
        link = Link(publishers.get_primary(), node)
        link.execute_on_both("CREATE TABLE items (id int PRIMARY KEY, body text)")
        return publishers, link

    with contextlib.ExitStack() as stack:
        yield start_linked_cluster


def start_new_timeline(publishers):
    """Starts the stopped primary with an archive recovery, which ends like a promotion."""
    primary = publishers.get_primary()
    (primary.directory / "recovery.signal").touch()
    with (primary.directory / "postgresql.conf").open("a") as configuration:
        configuration.write("restore_command = 'false'\n")
    publishers.start()
    wait_until(lambda: not primary.fetch_value("SELECT pg_is_in_recovery()"), "the promotion")


@contextlib.contextmanager
def restore_publisher_afterward(publishers, link):
    """Replaces the publisher's files with their state before the block, and leaves it stopped."""
    directory = link.publisher.directory
    publishers.stop()
    run_command("cp", "--archive", directory, publishers.directory / "copy")
    publishers.start()
    yield
    link.alter_subscription("DISABLE")
    publishers.stop()
    shutil.rmtree(directory)
    (publishers.directory / "copy").rename(directory)


@pytest.mark.parametrize("loss", ["stream", "copy", "timeline"])
def test_timeline_that_lacks_applied_changes_stops_the_subscription(start_publishers, loss):
    publishers, link = start_publishers()
    link.subscribe(options=f"enabled = {loss != 'copy'}")
    with restore_publisher_afterward(publishers, link):
        if loss == "timeline":
            link.publisher.execute("CREATE TABLE padding ()")
            publishers.stop()
            start_new_timeline(publishers)
        link.publisher.execute("INSERT INTO items SELECT generate_series(1, 100)")
        if loss == "copy":
            # The stream cannot start, so only the table's LSN is after the fork.
            link.alter_subscription("SET (slot_name = missing)", "ENABLE")
            link.wait_for_error("does not exist")
            link.alter_subscription("SET (slot_name = feed)")
        else:
            link.assert_equal_rows()
    start_new_timeline(publishers)
    link.publisher.execute("INSERT INTO items VALUES (101)")
    link.publisher.execute("SELECT pg_switch_wal(); INSERT INTO items VALUES (102)")
    link.alter_subscription("ENABLE")
    link.wait_for_error("does not descend" if loss == "timeline" else "left timeline 1")
    assert link.subscriber.fetch_value("SELECT max(id) FROM items") == 100


def test_publisher_that_is_rewound_on_its_timeline_disables_the_subscription(start_publishers):
    publishers, link = start_publishers()
    link.subscribe()
    with restore_publisher_afterward(publishers, link):
        link.publisher.execute("INSERT INTO items SELECT generate_series(1, 5000)")
        link.assert_equal_rows()
    publishers.start()
    link.alter_subscription("ENABLE")
    wait_until(lambda: not link.subscriber.fetch_value("SELECT subenabled FROM pg_subscription"))
    link.wait_for_error("the publisher's WAL ends at")


def test_timelines_that_have_all_applied_changes_continue_the_stream(start_publishers):
    publishers, link = start_publishers()
    link.subscribe()
    for row_id in range(3):
        link.publisher.execute(f"INSERT INTO items VALUES ({row_id})")
        link.assert_equal_rows()
        publishers.stop()
        start_new_timeline(publishers)
    link.assert_equal_rows()


def test_stream_of_a_standby_continues_after_its_promotion(start_publishers):
    publishers, link = start_publishers(2)
    primary, standby = publishers.nodes
    if primary.fetch_value("SELECT current_setting('server_version_num')::int < 160000"):
        pytest.skip("a standby decodes only from PostgreSQL 16 on")
    primary.execute("CREATE PUBLICATION changes FOR ALL TABLES")
    publishers.wait_for_replay()
    link = Link(standby, link.subscriber)
    with ThreadPoolExecutor() as executor:
        creation = executor.submit(
            link.subscriber.execute, f"CREATE SUBSCRIPTION feed CONNECTION "
            f"{link.connection_literal} PUBLICATION changes WITH (copy_data = false)")
        wait_until(lambda: primary.execute("SELECT pg_log_standby_snapshot()") and creation.done())
        creation.result()
    primary.execute("INSERT INTO items VALUES (1)")
    wait_until(lambda: link.subscriber.execute("TABLE items"), "the stream")
    standby.execute("SELECT pg_promote()")
    lsn = standby.fetch_value("INSERT INTO items VALUES (2) RETURNING pg_current_wal_insert_lsn()")
    wait_until(lambda: standby.execute(
        f"SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn > '{lsn}'"), "the feedback")
    link.alter_subscription("DISABLE", "ENABLE")
    standby.execute("INSERT INTO items VALUES (3)")
    link.assert_equal_rows()


def test_standby_that_is_listed_first_is_skipped(start_publishers):
    publishers, link = start_publishers(2)
    primary, standby = publishers.nodes
    link.subscribe()
    link.assert_equal_rows()
    link.alter_subscription(f"CONNECTION $${primary.dsn} host=127.0.0.1,127.0.0.1 "
                            f"port={standby.port},{primary.port}$$")
    primary.execute("INSERT INTO items VALUES (1)")
    link.assert_equal_rows()


def test_change_between_two_publications_of_one_name_is_not_lost(link):
    link.subscribe()
    link.assert_equal_rows()
    link.alter_subscription("DISABLE")
    link.wait_for_idle_slots()
    for statement in ["INSERT INTO items VALUES (1)", "DROP PUBLICATION changes",
                      "INSERT INTO items VALUES (2)", "CREATE PUBLICATION changes FOR ALL TABLES",
                      "CREATE PUBLICATION others", "INSERT INTO items VALUES (3)"]:
        link.publisher.execute(statement)
    for action in ["ENABLE", "ADD PUBLICATION others"]:
        link.alter_subscription(action)
        link.wait_for_error('publication "changes"')
        assert link.subscriber.execute("TABLE items") == [(1, None)]
    wait_until(link.has_problem, "the problem")


def test_new_publication_can_be_added_during_a_backlog_but_replaces_none(walshift, shared_node):
    for link in generate_link(walshift, shared_node):
        link.subscribe()
        link.assert_equal_rows()
        link.alter_subscription("DISABLE")
        link.wait_for_idle_slots()
        link.publisher.execute("INSERT INTO items VALUES (1)")
        link.publisher.execute("CREATE PUBLICATION others FOR ALL TABLES")
        link.alter_subscription("SET PUBLICATION others WITH (refresh = false)", "ENABLE")
        link.wait_for_error('publication "others"')
        link.alter_subscription("ADD PUBLICATION changes")
        assert link.read_applied_rows() == [(1, None)]
        link.publisher.execute("DROP PUBLICATION others")
        link.publisher.execute("INSERT INTO items VALUES (2)")
        link.wait_for_error('publication "others"')


def test_added_publication_that_is_created_again_loses_no_change(walshift, shared_node):
    for link in generate_link(walshift, shared_node):
        link.execute_on_both("CREATE TABLE details (id int PRIMARY KEY)")
        link.subscribe("TABLE items")
        link.assert_equal_rows()
        create = "CREATE PUBLICATION others FOR TABLE details"
        link.publisher.execute(create)
        with hold_injection_point(shared_node, "subscription_before_copy_commit") as wait_for_hits:
            link.alter_subscription("ADD PUBLICATION others")
            wait_for_hits()
            for statement in ["DROP PUBLICATION others", "INSERT INTO details VALUES (1)", create]:
                link.publisher.execute(statement)
        link.wait_for_error('publication "others"')


def test_denied_copy_disables_the_subscription(postgres_link):
    link = postgres_link
    link.publisher.execute("CREATE ROLE reader LOGIN REPLICATION PASSWORD 'secret'; "
                           "INSERT INTO items VALUES (1, 'private')")
    link.connection_literal = f"$${link.publisher.dsn} user=reader password=secret$$"
    link.subscribe("TABLE items (id)", "disable_on_error")
    wait_until(lambda: not link.subscriber.fetch_value("SELECT subenabled FROM pg_subscription"))
    assert link.wait_for_error("permission denied")[0].startswith("42501")
    link.publisher.execute("GRANT SELECT (id) ON items TO reader")
    link.alter_subscription("ENABLE")
    assert link.read_applied_rows() == [(1, None)]


def test_terminated_stream_does_not_disable_the_subscription(link):
    link.subscribe(options="disable_on_error")
    link.assert_equal_rows()
    link.publisher.execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots")
    link.publisher.execute("INSERT INTO items VALUES (1)")
    link.assert_equal_rows()


def test_timeouts_of_the_publisher_are_replaced(start_publishers):
    _, link = start_publishers()
    # A row filter shows the settings of the sessions that copy and stream.
    link.publisher.execute("ALTER FUNCTION current_setting(text, bool) IMMUTABLE; "
                           "INSERT INTO items VALUES (1)")
    expected_settings = {"wal_sender_timeout": "1min", "idle_session_timeout": "0",
                         "transaction_timeout": "0"}
    for (name,) in link.publisher.execute("SELECT name FROM pg_settings WHERE name = ANY (%s)",
                                          [list(expected_settings)]):
        link.publisher.execute(f"ALTER ROLE postgres SET {name} = '10min'")
    condition = " AND ".join(f"coalesce(current_setting('{name}', true), '0') = '{value}'"
                             for name, value in expected_settings.items())
    link.subscribe(f"TABLE items WHERE ({condition})")
    assert link.read_applied_rows() == [(1, None)]
    link.publisher.execute("INSERT INTO items VALUES (2)")
    link.assert_equal_rows()


def test_subscriber_fires_only_the_triggers_for_replicas(link):
    link.subscriber.execute("""
        CREATE TABLE details (line text);
        CREATE OR REPLACE FUNCTION note_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
            INSERT INTO details VALUES (concat_ws('' '', tg_name, tg_op, NEW.body));
            NEW.body := upper(NEW.body); RETURN NEW; END';
        CREATE TRIGGER origin BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION note_item();
        CREATE TRIGGER early BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION note_item();
        CREATE CONSTRAINT TRIGGER late AFTER UPDATE OR DELETE ON items INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION note_item();
        ALTER TABLE items ENABLE REPLICA TRIGGER early, ENABLE ALWAYS TRIGGER late""")
    link.publisher.execute("INSERT INTO items VALUES (1, 'a'), (2, 'b')")
    link.subscribe("TABLE items")
    assert link.read_applied_rows() == [(1, "A"), (2, "B")]
    link.publisher.execute("UPDATE items SET body = 'c' WHERE id = 1; DELETE FROM items")
    assert link.read_applied_rows("TABLE details ORDER BY 1") == [
        ("early INSERT a",), ("early INSERT b",), ("late DELETE",), ("late DELETE",),
        ("late UPDATE c",)]


def test_trigger_of_a_subscriber_cannot_change_its_table(postgres_link):
    postgres_link.subscriber.execute("""
        CREATE OR REPLACE FUNCTION widen_items() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN ALTER TABLE items ADD extra int; RETURN NEW; END';
        CREATE TRIGGER widen BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION widen_items();
        ALTER TABLE items ENABLE ALWAYS TRIGGER widen""")
    postgres_link.publisher.execute("INSERT INTO items VALUES (1)")
    postgres_link.subscribe("TABLE items")
    postgres_link.wait_for_error("ALTER TABLE in a function")
