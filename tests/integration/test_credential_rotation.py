"""`cluster rotate` and `cluster reload`, and the certificate of an added node."""

import contextlib
import itertools
import shutil
import signal
import threading
from concurrent import futures

import psycopg
import pytest
from test_session_resumption import start_proxied_gateway

from harness.gateway import start_gateway
from harness.system import run_command, wait_until

HOSTS = [f"127.0.0.{number}" for number in range(1, 4)]
PREPARE_ALL = "--prepare=peer-secret,password,certificates"


def run_step(cluster, step):
    cluster.run_command("rotate", step)
    cluster.run_command("reload")


def assert_refusal(cluster, *arguments, expected_text):
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode == 1 and expected_text in result.stderr


def reload_gateway(gateway, expected_message="reloaded the certificates"):
    count = gateway.log_path.read_text().count(expected_message)
    gateway.process.send_signal(signal.SIGHUP)
    wait_until(lambda: gateway.log_path.read_text().count(expected_message) > count, "the reload")


def add_node(cluster, host):
    node = cluster.add_node("--host", host)
    node.start()
    wait_until(lambda: cluster.get_primary().fetch_value(
        "SELECT bool_and(state = 'voter') FROM walshift_members"), f"the vote of {node.name}")
    return node


@contextlib.contextmanager
def write_continuously(*writers):
    """Each of `writers` executes statements, and none may fail. Yields wait_for_writes."""
    writers[0]("CREATE TABLE writes (writer int, number int, PRIMARY KEY (writer, number))")
    counts, should_stop = [0] * len(writers), threading.Event()

    def write_rows(index):
        while not should_stop.wait(0.005):
            writers[index]("INSERT INTO writes VALUES (%s, %s)", [index, counts[index]])
            counts[index] += 1

    def wait_for_writes():
        for index, task in enumerate(tasks):
            expected_count = counts[index] + 2
            wait_until(lambda: task.done() or counts[index] >= expected_count, "more writes")
            assert not task.done(), task.result()

    with futures.ThreadPoolExecutor(len(writers)) as executor:
        tasks = [executor.submit(write_rows, index) for index in range(len(writers))]
        try:
            wait_for_writes()
            yield wait_for_writes
            wait_for_writes()
        finally:
            should_stop.set()
    assert list(writers[0]("SELECT writer, count(*) FROM writes GROUP BY 1 ORDER BY 1")) == list(
        enumerate(counts))


def test_all_credentials_rotate_under_direct_and_relayed_writes(start_cluster, tmp_path):
    cluster = start_cluster(len(HOSTS), hosts=HOSTS)
    directory, old_directory = cluster.directory / "cluster1", tmp_path / "cluster1"
    shutil.copytree(directory, old_directory, ignore=shutil.ignore_patterns("node?"))
    with (start_gateway(cluster) as gateway, gateway.connect() as relayed,
          gateway.connect() as idle, cluster.get_primary().connect() as direct,
          write_continuously(relayed.execute, direct.execute) as wait_for_writes):
        for step in PREPARE_ALL, "--activate", "--finish":
            cluster.run_command("rotate", step)
            reload_gateway(gateway)
            # This node makes new connections while it is one step ahead of the others.
            standby = cluster.get_standbys()[-1]
            if standby.port == direct.info.port:
                standby = cluster.get_standbys()[0]
            standby.restart()
            cluster.switch_primary(standby)
            wait_for_writes()
            cluster.run_command("reload")
            wait_for_writes()
            assert idle.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)

    for name in "peer_secret", "password", "certificates/member.key", "certificates/ca.key":
        old_text = (old_directory / name).read_text()
        assert not [path for path in itertools.chain(directory.glob("p*"), directory.glob("c*/*"))
                    if old_text.strip() in path.read_text()]
    for node in cluster.nodes:
        node.connect(sslmode="verify-full").close()
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            node.connect(password=node.password)
        with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
            node.connect(sslrootcert=old_directory / "certificates/ca.crt")
    shutil.copy(directory / "certificates/ca.crt", old_directory / "certificates")
    assert "not signed with the peer secret" in run_command(
        cluster.binary, "cluster", "reload", "--data-directory", tmp_path, check=False).stderr

    standby = cluster.get_standbys()[0]
    standby.stop()
    shutil.copy(old_directory / "peer_secret", directory)
    with futures.ThreadPoolExecutor(1) as executor:
        start = executor.submit(standby.start)
        wait_until(lambda: "the peer secrets differ" in standby.read_log(), "the refusal")
        cluster.run_command("reload")
        start.result()


def test_session_with_a_token_of_the_old_secret_survives_a_crash(start_cluster):
    cluster = start_cluster(3)
    with (start_gateway(cluster) as gateway, gateway.connect() as relayed,
          gateway.connect() as idle, write_continuously(relayed.execute)):
        for step in "--prepare=peer-secret", "--activate", "--finish":
            run_step(cluster, step)
        cluster.get_primary().kill()
        assert idle.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)


@pytest.mark.parametrize("is_retired", [False, True])
def test_primary_checks_which_password_a_login_on_a_standby_used(start_cluster, is_retired):
    cluster = start_cluster(2)
    primary, [standby] = cluster.get_primary(), cluster.get_standbys()
    for step in "--prepare=password", "--activate":
        run_step(cluster, step)
    if is_retired:
        cluster.run_command("rotate", "--finish")
        primary.execute("SELECT pg_reload_conf()")
    with contextlib.ExitStack() as stack:
        _, gateway = start_proxied_gateway(stack, standby)
        with (pytest.raises(psycopg.Error, match="password .* has changed") if is_retired
              else contextlib.nullcontext(), gateway.connect(password=primary.password) as session):
            assert session.execute("SELECT pg_is_in_recovery()").fetchone() == (False,)


def test_logins_succeed_with_both_passwords_until_the_last_step(node):
    with write_continuously(node.execute) as wait_for_writes:
        for step in "--prepare=password", "--activate":
            run_step(node.cluster, step)
            wait_for_writes()
            new_password = node.directory.with_name("password.next").read_text().strip()
            for password in node.password, new_password:
                node.connect(password=password).close()
        run_step(node.cluster, "--finish")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        node.connect(password=node.password)


def test_reload_names_the_nodes_that_lack_the_files_of_a_step(node, tmp_path):
    def copy_files(source, destination):
        shutil.copytree(source / "cluster1", destination / "cluster1", dirs_exist_ok=True,
                        ignore=shutil.ignore_patterns("node?", "*.log"))

    def run_in_copy(*arguments, check=True):
        return run_command(node.cluster.binary, "cluster", *arguments, "--data-directory", tmp_path,
                           check=check)

    copy_files(node.cluster.directory, tmp_path)
    for step in "--prepare=password", "--activate", "--finish":
        run_in_copy("rotate", step)
        result = run_in_copy("reload", check=False)
        assert result.returncode == 1 and "this directory's on cluster1/node1" in result.stderr
        copy_files(tmp_path, node.cluster.directory)
        run_in_copy("reload")


def test_replaced_peer_secret_applies_at_a_reload(start_cluster):
    cluster = start_cluster(3)
    (cluster.directory / "cluster1/peer_secret").write_text("first line\r\nsecond line\r\n")
    cluster.run_command("reload")
    cluster.restart_nodes()
    cluster.get_primary().execute("CREATE TABLE orders (id int)")


def test_steps_are_repeatable_and_refused_out_of_order(start_cluster):
    cluster = start_cluster(len(HOSTS), hosts=HOSTS)
    directory = cluster.directory / "cluster1/certificates"
    assert_refusal(cluster, "rotate", "--activate", expected_text="no rotation is prepared")
    cluster.run_command("rotate", PREPARE_ALL)
    authorities = (directory / "ca.crt").read_text()
    cluster.run_command("rotate", PREPARE_ALL)
    assert (directory / "ca.crt").read_text() == authorities
    assert_refusal(cluster, "rotate", "--finish", expected_text="not in use yet")
    cluster.nodes[0].execute("SELECT pg_reload_conf()")
    assert_refusal(cluster, "rotate", "--activate", expected_text="loaded on node2, node3")
    cluster.run_command("reload")

    shutil.copy(directory / "next/member.key", directory)  # An interrupted activation.
    assert_refusal(cluster, "reload", expected_text="3 of 3 node(s) did not reload")
    for _ in range(2):
        cluster.run_command("rotate", "--activate")
    assert_refusal(cluster, "rotate", PREPARE_ALL, expected_text="is unfinished")
    assert_refusal(cluster, "rotate", "--finish", expected_text="loaded on node1, node2, node3")
    cluster.run_command("reload")
    cluster.nodes[2].stop()
    assert_refusal(cluster, "rotate", "--finish", expected_text="loaded on node3")


def test_added_nodes_pass_verify_full_also_during_a_rotation(start_cluster, tmp_path):
    cluster = start_cluster(1, hosts=HOSTS[:1])
    authority_path = cluster.directory / "cluster1/certificates/ca.crt"
    client_copy = shutil.copy(authority_path, tmp_path)
    with start_gateway(cluster) as gateway, gateway.connect() as relayed:
        authority_path.write_text("invalid")
        reload_gateway(gateway, "the certificates were not reloaded")
        shutil.copy(client_copy, authority_path)
        node = add_node(cluster, HOSTS[1])
        node.connect(sslmode="verify-full", sslrootcert=client_copy).close()
        cluster.switch_primary(node)
        assert relayed.execute("SHOW port").fetchone() == (str(node.port),)

    run_step(cluster, "--prepare=certificates")
    node = add_node(cluster, HOSTS[2])
    for step in "--activate", "--finish":
        run_step(cluster, step)
        node.connect(sslmode="verify-full").close()


def test_rotation_replaces_a_self_signed_certificate_that_lacks_a_host(start_cluster):
    cluster = start_cluster(1, hosts=HOSTS[:1])
    directory = cluster.directory / "cluster1/certificates"
    run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
                "-nodes", "-subj", "/CN=walshift", "-keyout", directory / "member.key",
                "-out", directory / "member.crt")
    cluster.nodes[0].stop()
    shutil.copy(directory / "member.crt", directory / "ca.crt")
    cluster.nodes[0].start()
    assert f"does not name {HOSTS[1]}" in cluster.run_command("add-node", "--host", HOSTS[1]).stderr
    node = add_node(cluster, HOSTS[1])
    for step in "--prepare=certificates", "--activate", "--finish":
        run_step(cluster, step)
    node.connect(sslmode="verify-full").close()
