"""Options, progress output and error handling that the three programs share."""

import argparse
import gc
import resource
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from harness.checker import Violation
from harness.cluster import RELEASE_BINARY
from harness.system import CommandError

START_TIME = time.monotonic()
MISSED_TARGET_STATUS = 3


class MissedTarget(Exception):
    """The results are correct, but a figure is outside its limit."""


def print_progress(message: str) -> None:
    minutes, seconds = divmod(int(time.monotonic() - START_TIME), 60)
    print(f"[{minutes}:{seconds:02}] {message}", flush=True)


def add_count_option(parser: argparse.ArgumentParser, name: str, default: int | None,
                     description: str, minimum: int = 1) -> None:
    def parse_count(text: str) -> int:
        if not text.isdecimal() or int(text) < minimum:
            raise argparse.ArgumentTypeError(f"expected an integer >= {minimum}, found {text!r}")
        return int(text)

    parser.add_argument(name, type=parse_count, default=default, help=description, metavar="N")


def add_subcommand(commands: "argparse._SubParsersAction[argparse.ArgumentParser]", name: str,
                   function: Callable[..., object]) -> argparse.ArgumentParser:
    """Adds a command that is described by the docstring of `function`, and sets that option."""
    command = commands.add_parser(name, help=function.__doc__ or "", description=function.__doc__,
                                  formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    command.set_defaults(function=function)
    return command


def create_parser(module: str, description: str,
                  parcel_count: int | None = None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(f"python3 -m {module}", description=description,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", type=Path, default=RELEASE_BINARY, help="the walshift program")
    if parcel_count is not None:
        add_count_option(parser, "--parcels", parcel_count, "rows in the parcels table", minimum=2)
    return parser


def run_program(main: Callable[[], None]) -> None:
    # Nodes are detached processes, so a signal must unwind the stack to stop them.
    for signal_number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(signal_number, lambda number, _: sys.exit(128 + number))
    # pgbench and PostgreSQL need a descriptor for each session.
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    # The checker allocates millions of acyclic objects, which frequent collections would rescan.
    gc.set_threshold(1_000_000)
    try:
        main()
    except Violation as error:
        sys.exit(f"CHECK FAILED: {error}")
    except MissedTarget as error:
        print(f"TARGET MISSED: {error}", file=sys.stderr)
        sys.exit(MISSED_TARGET_STATUS)
    except (CommandError, OSError, subprocess.TimeoutExpired) as error:
        sys.exit(f"error: {error}")
