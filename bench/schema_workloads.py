"""The workloads of bench.schemas, each with a directory in sql/.

A directory has schema.sql, pgbench scripts, and check.sql, which receives the number of commits of
each script as a variable and returns a row for each violation. Comments in the scripts add what
pgbench lacks: `-- for NAME in 1..N` up to `-- end` is a loop, and `-- assert CONDITION` a check.
"""

import re
from dataclasses import dataclass, replace
from pathlib import Path

from harness.workload import SQL_DIRECTORY

LOOP_PATTERN = re.compile(r"^-- for (\w+) in 1\.\.(\d+)\n(.*?)^-- end\n", re.M | re.S)
ASSERTION_PATTERN = re.compile(r"^-- assert (.*)", re.M)
PIPELINE_PATTERN = re.compile(r"^\\(start|end)pipeline\n", re.M)


@dataclass(frozen=True)
class Workload:
    directory: Path
    weights: dict[str, int]  # By script.
    protocol: str
    session_count: int
    is_pipelined: bool = False
    read_only_scripts: tuple[str, ...] = ()

    def expand_script(self, name: str) -> str:
        text = (self.directory / f"{name}.sql").read_text()
        text = LOOP_PATTERN.sub(lambda loop: "".join(
            f"\\set {loop[1]} {index + 1}\n{loop[3]}" for index in range(int(loop[2]))), text)
        # A division by zero aborts pgbench, which names the script and the command.
        text = ASSERTION_PATTERN.sub(r"\\set assertion 1 / case when \1 then 1 else 0 end", text)
        return text if self.is_pipelined else PIPELINE_PATTERN.sub("", text)


LEDGER = Workload(SQL_DIRECTORY / "ledger", {"transfer": 50, "authorize": 40, "log_in": 10},
                  "prepared", session_count=800)
WORKLOADS = {
    "ledger-pipelined": replace(LEDGER, is_pipelined=True),
    "ledger": LEDGER,
    "warehouse": Workload(
        SQL_DIRECTORY / "warehouse",
        {"new_order": 45, "pay": 43, "show_order": 4, "deliver": 4, "count_low_stock": 4},
        "simple", session_count=64, read_only_scripts=("show_order", "count_low_stock")),
    "forum": Workload(SQL_DIRECTORY / "forum", {"post": 40, "read_topic": 40, "visit": 20},
                      "extended", session_count=256, read_only_scripts=("read_topic",)),
    "hotel": Workload(SQL_DIRECTORY / "hotel", {"book": 30, "search": 40, "show_guest": 30},
                      "extended", session_count=256, read_only_scripts=("search", "show_guest")),
    # A release that finds no hold writes nothing, so its streams cannot be checked.
    "outbox": Workload(
        SQL_DIRECTORY / "outbox",
        {"place_order": 30, "scan_parcel": 60, "hold_parcel": 5, "release_parcel": 5},
        "prepared", session_count=800),
}
# Its reads write only sometimes, so bench.schemas could not check its streams.
CHAT = Workload(SQL_DIRECTORY / "chat", {"send": 30, "read_channel": 45, "show_inbox": 25},
                "prepared", session_count=256)
