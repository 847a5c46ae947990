"""Runs the commands of docs/migration.md, and compares the order workload's tables."""

import os
import re
from pathlib import Path

from harness.checker import Violation
from harness.clock import read_clock
from harness.cluster import REPOSITORY
from harness.server import Server
from harness.system import run_command, wait_until

TABLES = ["inventory", "orders", "order_lines", "parcels", "delivery_holds"]
TIMEOUT = 600


def run_guide_section(title: str, source: Server, target: Server, binary_directory: Path) -> float:
    """Returns the duration in seconds. `binary_directory` has psql and pg_dump."""
    text = (REPOSITORY / "docs/migration.md").read_text()
    [script] = re.findall(rf"^## {title}$.*?```sh\n(.*?)```", text, re.DOTALL | re.MULTILINE)
    start_time = read_clock()
    run_command("bash", "-eo", "pipefail", "-c", script, timeout=TIMEOUT, env={
        **os.environ, "SOURCE": source.dsn, "TARGET": target.dsn,
        "PATH": f"{binary_directory}:{os.environ['PATH']}"})
    return read_clock() - start_time


def add_password(server: Server, password: str) -> Server:
    """Returns `server` with a connection string that needs no password file."""
    return Server(server.name, f"{server.dsn} passfile=none password={password}")


def wait_for_subscriber(publisher: Server, subscriber: Server, timeout: float = TIMEOUT) -> None:
    """Waits until every subscription has its tables and all commits so far."""
    lsn = publisher.fetch_value("SELECT pg_logical_emit_message(true, 'wait', '')")
    wait_until(lambda: subscriber.fetch_value(
        f"SELECT bool_and(srsubstate = 'r' AND latest_end_lsn >= '{lsn}') "
        "FROM pg_stat_subscription JOIN pg_subscription_rel ON srsubid = subid") is True,
        f"{subscriber.name} to apply {lsn}", timeout)


def compare_order_tables(publisher: Server, subscriber: Server) -> None:
    for table in TABLES:
        digests = []
        for server in publisher, subscriber:
            with server.connect() as connection, connection.cursor().copy(
                    f"COPY {table} TO STDOUT") as rows:
                digests.append(sum(hash(bytes(row)) for row in rows))
        if digests[0] != digests[1]:
            raise Violation(f"table {table} differs between the publisher and the subscriber")
