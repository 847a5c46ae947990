"""The runbook's replacement of the peer secret."""

from harness.gateway import start_gateway
from harness.system import wait_until
from tests.known_issues.support import launch_node


def test_replacement_keeps_sessions_and_ends_the_old_secret(start_cluster):
    cluster = start_cluster(3)
    path = cluster.directory / "cluster1/peer_secret"
    alternate_path = path.with_suffix(".alternate")
    old_secret = path.read_text()
    with start_gateway(cluster) as gateway, gateway.connect() as session:
        session.execute("CREATE TABLE items (id int)")
        for secret, alternate in (old_secret, "new"), ("new", old_secret), ("new", None):
            path.write_text(secret)
            if alternate:
                alternate_path.write_text(alternate)
            else:
                alternate_path.unlink()
            cluster.restart_nodes()
            session.execute("INSERT INTO items VALUES (1)")
        assert session.execute("SELECT count(*) FROM items").fetchone() == (3,)
    assert not any("secrets differ" in node.read_log() for node in cluster.nodes)
    standby = cluster.get_standbys()[0]
    standby.stop()
    path.write_text(old_secret)
    launch_node(standby)
    wait_until(lambda: any("secrets differ" in node.read_log() for node in cluster.nodes),
               "the refusal of the old secret")
