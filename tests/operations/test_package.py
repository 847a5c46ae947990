"""The Debian package that `./run package` has built, unpacked outside the checkout."""

import os
import pwd
import re
import shlex
import shutil
import subprocess
import sys

import pytest

from harness.cluster import RELEASE_BINARY, REPOSITORY, Cluster
from harness.server import Server
from harness.system import create_directory, run_command, wait_until

USER = pwd.getpwnam("nobody") if os.getuid() == 0 else pwd.getpwuid(os.getuid())
UNPRIVILEGED_OPTIONS = ({"user": USER.pw_uid, "group": USER.pw_gid, "extra_groups": []}
                        if os.getuid() == 0 else {})


def list_files(directory):
    return {str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file()}


@pytest.fixture(scope="module")
def package_path():
    version = run_command(RELEASE_BINARY, "--version").stdout.split()[1]
    architecture = run_command("dpkg", "--print-architecture").stdout.strip()
    return REPOSITORY / f"build/walshift_{version}_{architecture}.deb"


@pytest.fixture(scope="module")
def prefix(package_path):
    """The package's /usr."""
    with create_directory("walshift-package-") as directory:
        run_command("dpkg-deb", "--extract", package_path, directory)
        directory.chmod(0o755)
        yield directory / "usr"


def test_dependencies_include_every_shared_library(package_path, prefix):
    dependencies = run_command("dpkg-deb", "--field", package_path, "Depends").stdout
    headers = run_command("objdump", "--private-headers", prefix / "bin/walshift").stdout
    libraries = re.findall(r"NEEDED +(\S+)", headers)
    paths = run_command("dpkg-query", "--listfiles",
                        *(entry.split()[0] for entry in dependencies.split(","))).stdout
    assert libraries and all(f"/{library}\n" in paths for library in libraries)
    assert "/usr/share/zoneinfo\n" in paths


def test_contents_equal_cmake_installation(prefix, tmp_path):
    run_command("cmake", "--install", RELEASE_BINARY.parent, "--prefix", tmp_path)
    assert list_files(prefix) == list_files(tmp_path)
    assert list_files(prefix) >= {
        "share/walshift/alerts.yml", "share/walshift/dashboard.json",
        "share/doc/walshift/CHANGELOG.md", "share/doc/walshift/notices/librocksdb-dev/copyright",
        "share/doc/walshift/notices/nlohmann-json3-dev/copyright"}


def test_systemd_unit_is_valid(prefix, tmp_path):
    unit = (prefix / "lib/systemd/system/walshift@.service").read_text()
    unit_path = tmp_path / "walshift@cluster1-node1.service"
    unit_path.write_text(unit.replace("ExecStart=", f"ExecStart={prefix}/bin/"))
    assert "walshift" not in run_command("systemd-analyze", "verify", unit_path).stderr


def test_removal_stops_every_unit():
    script = (REPOSITORY / "packaging/debian/prerm").read_text()
    patterns = shlex.split(re.search("systemctl stop (.*)", script)[1])
    assert set(patterns) == {path.name.replace("@", "@*")
                             for path in (REPOSITORY / "packaging").glob("*.service")}


def test_example_configuration_runs_and_shows_defaults(prefix, base_port):
    with create_directory("walshift-example-") as directory:
        path = directory / "cluster1/node1.toml"
        path.parent.mkdir()
        text = re.sub(r"^#(?=\w)", "", (prefix / "share/walshift/node.toml").read_text(),
                      flags=re.M)
        for offset, port in enumerate([5432, 8008, 5438]):
            text = text.replace(f":{port}'", f":{base_port + offset}'")
        path.write_text(text)
        for name in ("password", "peer_secret"):
            path.with_name(name).write_text("example\n")
        for owned_path in (directory, *directory.rglob("*")):
            shutil.chown(owned_path, USER.pw_uid)
        cluster = Cluster(prefix / "bin/walshift", directory, base_port)
        with subprocess.Popen([cluster.binary, "serve", "--config", path], cwd="/",
                              **UNPRIVILEGED_OPTIONS) as process:
            try:
                wait_until(lambda: cluster.get_status()["node1"]["role"] == "primary")
                server = Server("node1",
                                f"host=127.0.0.1 port={base_port} user=postgres password=example")
                rows = server.execute("SELECT name, setting = boot_val FROM pg_settings "
                                      "WHERE source = 'configuration file'")
                assert rows and [name for name, is_default in rows if not is_default] == []
            finally:
                process.terminate()
        assert process.returncode == 0


def test_order_workload_as_unprivileged_user(prefix, walshift_binary, request):
    # The demonstration expects its client beside the server. The package does not have it.
    client_path = prefix / "bin/load_generator"
    shutil.copy(walshift_binary.with_name(client_path.name), client_path)
    request.addfinalizer(client_path.unlink)
    # The user may have no access to the checkout.
    for name in "bench", "harness":
        shutil.copytree(REPOSITORY / name, prefix.parent / name)
    run_command(sys.executable, "-m", "bench.demo", "--binary", prefix / "bin/walshift",
                "--parcels=2000", "--sessions=4", "--seconds=1", cwd=prefix.parent,
                env={"PATH": os.defpath}, **UNPRIVILEGED_OPTIONS)
