"""Fixtures that run real clusters.

WALSHIFT_BINARY selects the server, and POSTGRES_BINARY_DIRECTORY the reference PostgreSQL.
"""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

import pytest

from harness.cluster import REPOSITORY, Cluster
from harness.postgres import DEBIAN_BINARY_DIRECTORY, start_postgres
from harness.system import reserve_ports
from tests.scheduling import SmallBatchScheduling

LOG_TAIL_LINE_COUNT = 40

running_clusters = []


def format_logs(cluster):
    return "\n".join(f"{node.name}: {line}" for node in cluster.nodes
                     for line in node.read_log().splitlines()[-LOG_TAIL_LINE_COUNT:])


def pytest_xdist_make_scheduler(config, log):
    return SmallBatchScheduling(config, log)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    report = (yield).get_result()
    if report.failed:
        report.sections += [("node logs", format_logs(cluster)) for cluster in running_clusters]


@contextlib.contextmanager
def run_cluster(binary, node_count, settings, hosts=(), zones=()):
    """With `hosts`, the cluster comes from `cluster init` and so uses TLS."""
    directory = Path(tempfile.mkdtemp(prefix="walshift-test-"))
    with reserve_ports() as port:
        cluster = Cluster(binary, directory, port, node_count, settings, zones)
        if hosts:
            (directory / "hosts").write_text("\n".join(hosts))
            cluster.run_command("init", "--hosts", directory / "hosts", "--base-port", port,
                                "--nodes", node_count)
        running_clusters.append(cluster)
        try:
            with cluster:
                yield cluster
                cluster.kill()
            if aborts := cluster.find_aborts():
                pytest.fail("\n".join([*aborts, format_logs(cluster)]), pytrace=False)
        finally:
            running_clusters.remove(cluster)
            shutil.rmtree(directory)


def generate_cluster_factory(binary):
    with contextlib.ExitStack() as stack:
        yield lambda node_count=4, settings=None, hosts=(), zones=(): stack.enter_context(
            run_cluster(binary, node_count, settings, hosts, zones))


@pytest.fixture(scope="session")
def walshift_binary():
    return Path(os.environ.get("WALSHIFT_BINARY", REPOSITORY / "build/testing/walshift")).resolve()


@pytest.fixture(scope="session")
def postgres_binary_directory():
    return Path(os.environ.get("POSTGRES_BINARY_DIRECTORY", DEBIAN_BINARY_DIRECTORY))


@pytest.fixture
def base_port():
    """The first of 63 reserved ports."""
    with reserve_ports() as port:
        yield port


@pytest.fixture
def start_cluster(walshift_binary):
    """start_cluster(node_count=4, settings=None, hosts=(), zones=()). An abort fails the test."""
    yield from generate_cluster_factory(walshift_binary)


@pytest.fixture(scope="module")
def start_shared_cluster(walshift_binary):
    """Like start_cluster, for fixtures of module scope."""
    yield from generate_cluster_factory(walshift_binary)


@pytest.fixture
def cluster(start_cluster):
    """A new four-node cluster."""
    return start_cluster()


@pytest.fixture
def node(start_cluster):
    """The primary of a new one-node cluster."""
    return start_cluster(1).nodes[0]


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster):
    """A four-node cluster that the tests of a module share."""
    return start_shared_cluster()


@pytest.fixture(scope="module")
def shared_node(start_shared_cluster):
    """A single node that the tests of a module share."""
    return start_shared_cluster(1).nodes[0]


@pytest.fixture
def connection(shared_node):
    """A new autocommit session on shared_node."""
    with shared_node.connect() as session:
        yield session


@pytest.fixture(scope="module")
def postgres(postgres_binary_directory):
    """A stock PostgreSQL server with wal_level = logical that the tests of a module share."""
    with start_postgres(postgres_binary_directory, settings={"fsync": "off"}) as reference:
        yield reference.get_primary()
