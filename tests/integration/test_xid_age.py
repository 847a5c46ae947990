"""age(xid), which monitors of slots and of xid wraparound call."""

import pytest

from tests.integration.sql_outcome import read_outcome

AGE = "SELECT age(%s::text::xid)"


def measure_ages(server):
    with server.connect() as session:
        def read_age(xid):
            return session.execute(AGE, [xid % 2**32]).fetchone()[0]

        first_xid = server.fetch_value("SELECT txid_current()")
        ages = [read_age(first_xid + offset) for offset in (0, 1, 100, 2**31 - 1, 2**31 + 5)]
        session.execute("BEGIN")
        ages.append(read_age(first_xid))
        ages.append(server.fetch_value("SELECT txid_current()") - first_xid)  # age assigned none.
        ages.append(read_age(first_xid))
        session.execute("COMMIT; BEGIN")
        (own_xid,) = session.execute("SELECT txid_current()").fetchone()
        server.execute("SELECT txid_current()")
        return [*ages, read_age(own_xid), read_age(first_xid)]


def test_age_counts_from_the_own_or_the_next_xid(shared_node):
    assert measure_ages(shared_node) == [1, 0, -99, 2 - 2**31, 2**31 - 4, 1, 1, 1, 0, 2]


@pytest.mark.parametrize("query", [
    "SELECT age('0'::xid), age('1'::xid), age('2'::xid), age(NULL::xid)",
    "SELECT age(pg_current_xact_id()::xid)", "SELECT age('2020-01-01')", "SELECT age(3)",
    "SELECT slot_name, age(xmin), age(catalog_xmin) FROM pg_replication_slots"])
def test_special_arguments_match_postgresql(connection, postgres, query):
    with postgres.connect() as reference:
        assert read_outcome(connection, query.encode()) == read_outcome(reference, query.encode())


def test_every_node_reports_the_same_age_and_nothing_to_freeze(start_cluster):
    cluster = start_cluster(3)
    primary = cluster.get_primary()
    primary.execute("CREATE TABLE items (id int)")
    xids = [primary.fetch_value("SELECT txid_current()") for _ in range(3)]
    cluster.wait_for_replay()
    for node in cluster.nodes:
        assert node.fetch_value(AGE, [xids[0]]) == 3
        assert node.execute("SELECT age(datfrozenxid), age(relfrozenxid) FROM pg_database, "
                            "pg_class WHERE relname = 'items'") == [(0, 0)]
