"""A statement that outlasts its node's term does not act on the commits of the next primary."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness.system import wait_until
from tests.integration.slot_support import SUCCESS, capture_sql_state

SETUP = """DROP TABLE IF EXISTS entries, accounts;
    CREATE TABLE accounts (id int PRIMARY KEY, name text UNIQUE, balance int);
    CREATE TABLE entries (id int PRIMARY KEY, account_id int REFERENCES accounts,
                          account_name text REFERENCES accounts (name));
    CREATE INDEX ON entries (account_id);
    INSERT INTO accounts VALUES (1, 'a', 0), (2, 'b', 0);
    INSERT INTO entries VALUES (2, 2)"""
HOLD_LOCKS = "BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE; INSERT INTO entries VALUES (1)"
REWRITE = "ALTER TABLE accounts ALTER balance TYPE numeric"


@pytest.fixture(scope="module")
def three_nodes(start_shared_cluster):
    return start_shared_cluster(3)


@pytest.mark.parametrize("statement, change", [
    ("SELECT FROM accounts WHERE name = 'a' FOR UPDATE", "UPDATE accounts SET id = 3 WHERE id = 1"),
    ("UPDATE accounts SET balance = 1 WHERE id = 1", REWRITE),
    ("INSERT INTO entries VALUES (3, 1)", REWRITE),
    ("INSERT INTO entries VALUES (3, NULL, 'a')", REWRITE),
    ("DELETE FROM entries; DELETE FROM accounts WHERE id = 1", "UPDATE entries SET account_id = 1"),
    ("INSERT INTO entries VALUES (1, 2)", "DROP TABLE accounts CASCADE")])
def test_lock_waiter_does_not_read_the_next_term(three_nodes, statement, change):
    three_nodes.wait_for_recovery()
    primary = three_nodes.get_primary()
    successor = next(node for node in three_nodes.nodes if node is not primary)
    primary.execute(SETUP)
    with (ThreadPoolExecutor() as pool, closing(primary.connect()) as waiter,
          closing(primary.connect()) as holder):
        holder.execute(HOLD_LOCKS)
        waiter.execute("BEGIN")
        result = pool.submit(capture_sql_state, waiter, statement)
        wait_until(lambda: primary.execute(
            "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the lock wait")
        three_nodes.switch_primary(successor)
        successor.execute(change)
        three_nodes.wait_for_replay()
        holder.close()
        assert result.result() == "40001"


@pytest.mark.parametrize("statement, expected", [("ROLLBACK", SUCCESS), ("COMMIT", "40001")])
def test_own_ddl_is_not_applied_to_the_next_term(three_nodes, statement, expected):
    three_nodes.wait_for_recovery()
    primary = three_nodes.get_primary()
    successor = next(node for node in three_nodes.nodes if node is not primary)
    primary.execute(f"{SETUP}; ALTER TABLE entries ADD payer_id int REFERENCES accounts DEFERRABLE")
    with closing(primary.connect()) as session:
        session.execute("""BEGIN; SET CONSTRAINTS ALL DEFERRED; ALTER TABLE entries ADD note text;
            INSERT INTO entries (id, payer_id) VALUES (3, 3); INSERT INTO accounts VALUES (3)""")
        three_nodes.switch_primary(successor)
        successor.execute("DROP TABLE accounts CASCADE")
        three_nodes.wait_for_replay()
        assert capture_sql_state(session, statement) == expected
