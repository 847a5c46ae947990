"""A driver's session keeps its prepared statements and settings through switchovers."""

import contextlib
import subprocess
from types import SimpleNamespace

import pytest
from psycopg.conninfo import conninfo_to_dict

from harness.gateway import start_gateway
from tests.clients.programs import DIRECTORY, JAVA_COMMAND, make_jdbc_url, make_url

SETUP = """
    DROP TABLE IF EXISTS counters;
    CREATE TABLE counters (amount integer);
    INSERT INTO counters VALUES (0)"""
INCREMENT = """
    UPDATE counters SET amount = amount + $1
    RETURNING concat_ws(',', amount, current_setting('app.tenant'),
                        current_setting('transaction_isolation')) AS result"""
COMMANDS = {
    "pgjdbc": lambda server: [*JAVA_COMMAND, DIRECTORY / "KeepSession.java", make_jdbc_url(server)],
    "node_postgres": lambda server: ["node", DIRECTORY / "keep_session.js", make_url(server)],
}


@pytest.mark.parametrize("endpoint", ["direct", "gateway"])
@pytest.mark.parametrize("driver", COMMANDS)
def test_session_survives_switchovers(shared_cluster, driver, endpoint):
    server = primary = shared_cluster.get_primary()
    primaries = [primary, *shared_cluster.get_standbys(), primary]
    primary.execute(SETUP)
    with contextlib.ExitStack() as stack:
        if endpoint == "gateway":
            gateway = stack.enter_context(start_gateway(shared_cluster))
            server = SimpleNamespace(**conninfo_to_dict(gateway.dsn))
        process = stack.enter_context(subprocess.Popen(
            [*COMMANDS[driver](server), INCREMENT], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            text=True))
        for amount, node in enumerate(primaries, start=1):
            if amount > 1:
                shared_cluster.switch_primary(node)
            print(1, file=process.stdin, flush=True)
            assert process.stdout.readline() == f"{amount},north,repeatable read\n"
    assert process.returncode == 0
    assert primary.fetch_value("SELECT amount FROM counters") == len(primaries)
