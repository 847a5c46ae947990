"""Open bugs in which a role or host keeps an access that it should not have."""

from tests.known_issues.support import mark_open_bug


@mark_open_bug("peer-secret-not-replaceable")
def test_removed_host_does_not_have_the_peer_secret(start_cluster):
    cluster = start_cluster(3)
    path = cluster.directory / "cluster1/peer_secret"
    old_secret = path.read_bytes()
    cluster.remove_node(cluster.get_standbys()[0])
    assert path.read_bytes() != old_secret
