"""Polling, processes, temporary directories and port reservation."""

import contextlib
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")

PORT_BLOCK_SIZE = 64
PORT_BLOCKS = range(10000, 65536 - PORT_BLOCK_SIZE, PORT_BLOCK_SIZE)
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")


class CommandError(Exception):
    """A subprocess failed."""


def wait_until(condition: Callable[[], T | None], description: str = "the condition",
               timeout: float = 60) -> T:
    """Polls `condition` and returns its first true result. Raises TimeoutError."""
    deadline = time.monotonic() + timeout
    interval = 0.005
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout} s waiting for {description}")
        time.sleep(interval)
        interval = min(interval * 1.5, 0.1)
    return result


def run_command(*arguments: object, check: bool = True, timeout: float = 900,
                **options: Any) -> subprocess.CompletedProcess[str]:
    """Runs a program and captures its output. With `check`, a failure raises CommandError."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    if check and result.returncode != 0:
        raise CommandError(f"{' '.join(command)} exited with status {result.returncode}:\n"
                           f"{result.stdout[-2000:]}{result.stderr[-2000:]}")
    return result


def read_process_fields(pid: int) -> list[str]:
    """Returns /proc/PID/stat from the state field on, or [] if the process does not exist."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return []


def is_process_running(pid: int) -> bool:
    fields = read_process_fields(pid)
    # The files of a zombie stay open until its last thread has exited.
    return bool(fields) and (fields[0] not in "ZX" or int(fields[17]) > 1)


def pause_process(pid: int) -> None:
    """Returns once no thread runs. SIGSTOP takes effect only when one of them is scheduled."""
    def is_stopped() -> bool:
        threads = (read_process_fields(int(path.name))
                   for path in Path(f"/proc/{pid}/task").glob("*"))
        return all(fields[0] in "TtZX" for fields in threads if fields)

    send_signal(pid, signal.SIGSTOP)
    wait_until(is_stopped, f"all threads of process {pid} to stop")


def read_cpu_seconds(pid: int) -> float:
    """Includes the children that the process has waited for."""
    return sum(map(int, read_process_fields(pid)[11:15])) / os.sysconf("SC_CLK_TCK")


def read_child_cpu_seconds(pid: int) -> float:
    """Counts only the children that the process has waited for."""
    return sum(map(int, read_process_fields(pid)[13:15])) / os.sysconf("SC_CLK_TCK")


def read_process_clock(pid: int) -> float:
    """Returns the CPU seconds of the process alone, with a resolution of nanoseconds."""
    # The clock ID that clock_getcpuclockid(3), which Python lacks, returns on Linux.
    return time.clock_gettime(~pid << 3 | 2)


def list_process_trees(pids: list[int]) -> list[int]:
    """Returns `pids` and their children."""
    all_pids = (int(path.name) for path in Path("/proc").glob("[0-9]*"))
    return pids + [pid for pid in all_pids
                   if (fields := read_process_fields(pid)) and int(fields[1]) in pids]


def read_anonymous_memory_kib(pid: int) -> int:
    """Returns the process's proportional share of resident anonymous memory."""
    return int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss_Anon:")[1].split()[0])


def read_cpu_ticks() -> Counter[str]:
    """Returns the time that the machine's cores have spent in each state."""
    states = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"
    return Counter(dict(zip(states, map(int, Path("/proc/stat").read_text().split()[1:]))))


def send_signal(pid: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


@contextlib.contextmanager
def reserve_ports() -> Iterator[int]:
    """Yields the first of PORT_BLOCK_SIZE - 1 free loopback ports.

    A listener on the block's remaining port keeps other processes from reserving the block. It is
    outside the ephemeral range, so that no outgoing connection takes a stopped node's port.
    """
    first_port, last_port = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
    block_starts = [start for start in PORT_BLOCKS
                    if start + PORT_BLOCK_SIZE <= first_port or start > last_port]
    for block_start in random.SystemRandom().sample(block_starts, len(block_starts)):
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(socket.create_server(("127.0.0.1", block_start)))
                for port in range(block_start + 1, block_start + PORT_BLOCK_SIZE):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield block_start + 1
            return
    raise OSError(f"no free block of {PORT_BLOCK_SIZE} ports from {PORT_BLOCKS.start} on is "
                  f"outside {EPHEMERAL_RANGE_PATH} ({first_port}-{last_port})")


@contextlib.contextmanager
def create_directory(prefix: str, parent_directory: Path | None = None) -> Iterator[Path]:
    """Yields a temporary directory that is kept for diagnosis if the block raises an error."""
    directory = Path(tempfile.mkdtemp(prefix=prefix, dir=parent_directory))
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory)
        try:
            yield directory
        except Exception:
            stack.pop_all()
            print(f"Keeping {directory} for diagnosis.", file=sys.stderr)
            raise
