"""Open bugs of row locks under REPEATABLE READ."""

import pytest

from tests.integration.slot_support import CREATE_TABLE, capture_sql_state, insert_items
from tests.known_issues.support import mark_open_bug


@pytest.fixture
def reader(node, connect):
    """A transaction whose snapshot has item 1."""
    node.execute(CREATE_TABLE)
    insert_items(node, 1)
    session = connect(node)
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE items")
    return session


@mark_open_bug("repeatable-read-misses-row-changes")
def test_key_share_does_not_return_a_deleted_row(node, reader):
    node.execute("DELETE FROM items")
    insert_items(node, 1)  # Trigger.
    assert capture_sql_state(reader, "TABLE items FOR KEY SHARE") == "40001"


@mark_open_bug("repeatable-read-misses-row-changes")
def test_changed_row_is_not_waited_for(node, reader, connect):
    node.execute("UPDATE items SET id = id")
    connect(node).execute("BEGIN; TABLE items FOR UPDATE")  # Trigger.
    reader.execute("SET lock_timeout = '100ms'")
    assert capture_sql_state(reader, "DELETE FROM items") == "40001"
