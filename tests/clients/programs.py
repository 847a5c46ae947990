"""What the client programs need to start and connect."""

import os
from pathlib import Path
from types import SimpleNamespace

from psycopg.conninfo import conninfo_to_dict

DIRECTORY = Path(__file__).parent
CLASS_PATH = ":".join(f"/usr/share/java/{name}.jar"
                      for name in ("postgresql", "HikariCP", "slf4j-api", "slf4j-nop"))
# The last two options shorten the start of a short-lived JVM.
JAVA_COMMAND = ["java", f"--class-path={CLASS_PATH}", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]


def get_address(gateway):
    """Returns what the functions below need of a node."""
    options = conninfo_to_dict(gateway.dsn)
    return SimpleNamespace(port=options["port"], password=options["password"])


def make_url(node):
    return f"postgresql://postgres:{node.password}@127.0.0.1:{node.port}/postgres"


def make_jdbc_url(node):
    address = f"127.0.0.1:{node.port}"
    return f"jdbc:postgresql://{address}/postgres?user=postgres&password={node.password}"


def make_environment(node):
    return {**os.environ, "PGHOST": "127.0.0.1", "PGPORT": str(node.port), "PGUSER": "postgres",
            "PGPASSWORD": node.password}
