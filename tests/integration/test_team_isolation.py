"""A team's publication cannot fail the application's writes, nor its role use another's slot."""

import psycopg2.errors
import pytest

from tests.integration.slot_support import SUCCESS, capture_sql_state, open_cursor
from tests.integration.strict_consumer import StrictConsumer

CALLS = ["pg_logical_slot_peek_changes('feed', NULL, NULL)",
         "pg_logical_slot_get_changes('feed', NULL, NULL)",
         "pg_replication_slot_advance('feed', pg_current_wal_lsn())",
         "pg_copy_logical_replication_slot('feed', 'copied')", "pg_drop_replication_slot('feed')"]


@pytest.fixture
def node(start_cluster):
    node = start_cluster(1).nodes[0]
    node.execute("""
        CREATE TABLE items (id int PRIMARY KEY, customer int, body text);
        CREATE ROLE search REPLICATION;
        CREATE ROLE indexer REPLICATION IN ROLE search;
        CREATE ROLE billing REPLICATION LOGIN PASSWORD 'secret';
        GRANT SELECT ON items TO PUBLIC""")
    return node


def test_row_filter_can_use_any_column(node):
    node.execute("CREATE PUBLICATION published FOR TABLE items (id, body) WHERE (customer = 1)")
    consumer = StrictConsumer("feed", "pgoutput").create_slot(node, has_backfill=False)
    node.execute("""
        INSERT INTO items SELECT n, n % 2 FROM generate_series(1, 8) n;
        UPDATE items SET customer = 1 - customer WHERE id <= 2;
        UPDATE items SET body = 'changed' WHERE id IN (3, 4);
        DELETE FROM items WHERE id IN (5, 6)""")
    consumer.drain(node)
    consumer.check_tables(node, ("items", "SELECT id, NULL customer, body FROM items "
                                          "WHERE customer = 1"))
    assert [event.old_row for event in consumer.list_events("D")] == [{"id": "1"}, {"id": "5"}]


@pytest.mark.parametrize("scope", ["cluster", "local"])
def test_only_the_owner_uses_a_slot(node, scope):
    def call_as(role, call):
        return capture_sql_state(node, f"SET ROLE {role}; SET logical_slot_scope = {scope};"
                                       f"SELECT {call}")

    assert call_as("search",
                   "pg_create_logical_replication_slot('feed', 'test_decoding')") == SUCCESS
    for call in CALLS + ["walshift_resync_table('feed', 'items')"] * (scope == "cluster"):
        assert call_as("billing", call) == "42501", call
    with open_cursor(node, user="billing", password="secret") as cursor:
        for command in "START_REPLICATION SLOT feed LOGICAL 0/0", "DROP_REPLICATION_SLOT feed WAIT":
            with pytest.raises(psycopg2.errors.InsufficientPrivilege, match="must be owner"):
                cursor.execute(command)
    assert call_as("NONE", CALLS[0]) == SUCCESS
    assert [call_as("indexer", call) for call in CALLS] == [SUCCESS] * len(CALLS)

    node.restart()
    assert node.execute("SELECT slot_name, owner FROM walshift_slots") == [("copied", "indexer")]
    assert call_as("NONE", "walshift_set_slot_owner('copied', 'missing')") == "42704"
    assert call_as("NONE", "walshift_set_slot_owner('copied', 'billing')") == SUCCESS
    assert call_as("indexer", "pg_drop_replication_slot('copied')") == "42501"
    assert call_as("billing", "pg_drop_replication_slot('copied')") == SUCCESS
