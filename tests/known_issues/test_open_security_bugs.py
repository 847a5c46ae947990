"""Open bugs in which a role or host keeps an access that it should not have."""

from psycopg.conninfo import make_conninfo

from bench.system import run_command
from tests.integration.slot_support import create_slot, get_slot_column, open_stream
from tests.known_issues.support import mark_open_bug, poll_condition

CREATE_CONSUMER = "CREATE ROLE consumer LOGIN REPLICATION PASSWORD 'example'"
CREDENTIALS = {"user": "consumer", "password": "example"}


@mark_open_bug("replication-role-reads-verifiers")
def test_consumer_cannot_copy_password_verifiers(node, tmp_path):
    node.execute(CREATE_CONSUMER)
    result = run_command(node.cluster.binary, "backup", "create", "--output-directory",
                         tmp_path / "backup", "--dsn", make_conninfo(node.dsn, **CREDENTIALS),
                         check=False)
    assert result.returncode != 0


@mark_open_bug("replication-role-reads-verifiers")
def test_stream_ends_with_its_privilege(node):
    node.execute(CREATE_CONSUMER)
    create_slot(node, "orders")
    with open_stream(node, **CREDENTIALS):
        node.execute("ALTER ROLE consumer NOREPLICATION")
        assert poll_condition(lambda: not get_slot_column(node, "orders", "active"), 1.5)


@mark_open_bug("peer-secret-not-replaceable")
def test_removed_host_does_not_have_the_peer_secret(start_cluster):
    cluster = start_cluster(3)
    path = cluster.directory / "cluster1/peer_secret"
    old_secret = path.read_bytes()
    cluster.remove_node(cluster.get_standbys()[0])
    assert path.read_bytes() != old_secret
