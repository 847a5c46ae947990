"""Open bugs of sessions that move while a request is in flight."""

from tests.integration.slot_support import PEEK_CHANGES, capture_sql_state, create_slot
from tests.known_issues.support import mark_open_bug


@mark_open_bug("relayed-session-misses-local-slot")
def test_relayed_session_is_not_told_that_its_local_slot_is_missing(start_cluster, connect):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    create_slot(primary, "activation")
    create_slot(primary, "orders", "local")
    connection = connect(primary)
    cluster.switch_primary(standby)  # Trigger.
    assert capture_sql_state(connection, PEEK_CHANGES, ["orders"]) != "42704"
