"""Reads walshift_members on every node, and checks the recorded lists."""

import time
from collections.abc import Iterator
from typing import Any

from tests.fault.history import SUCCESS, History, MemberList, RunningMaximum, Violation

# In the order of a member's life. Each is logged only after the previous record has committed.
STATES = ["absent", "learner", "joining", "voter", "leaving", "removed"]


def read_members(session: Any, is_final: bool = False) -> None:
    with session.record(MemberList(is_final=is_final)) as member_list:
        # In this order, an addition between the two queries cannot look like a removal.
        member_list.next_id = session.fetch_value("SELECT walshift_next_node_id()")
        member_list.members = session.execute(
            "SELECT id, name, state FROM walshift_members ORDER BY id")


def poll_members(workload: Any, session: Any) -> None:
    session.is_on_primary()
    time.sleep(0.1 * workload.slowdown)
    read_members(session)


def read_final_members(session: Any) -> None:
    read_members(session, is_final=True)


def get_state(member_list: MemberList, member_id: int) -> str:
    return next((state for row_id, _, state in member_list.members if row_id == member_id),
                "removed" if member_id < member_list.next_id else "absent")


def get_committed_index(state: str) -> int:
    """Returns the index in STATES that has certainly committed when a node shows `state`."""
    return STATES.index("learner") if state == "removed" else STATES.index(state) - 1


def check_member_lists(history: History) -> Iterator[Violation]:
    lists = history.select(MemberList, SUCCESS)
    names: dict[int, str] = {}
    for member_list in lists:
        changing_count = sum(state in ("joining", "leaving") for _, _, state in member_list.members)
        if changing_count > (0 if member_list.is_final else 1):
            yield Violation("membership", f"{member_list} has {changing_count} unfinished changes")
        for member_id, name, state in member_list.members:
            if state != "learner" and names.setdefault(member_id, name) != name:
                yield Violation("membership", f"{member_list} reuses the id of {names[member_id]}")
    if len({repr(member_list.members) for member_list in lists if member_list.is_final}) > 1:
        yield Violation("membership", "the nodes end with different members")
    for member_id in names:
        committed_indexes = RunningMaximum(
            (member_list.end_time, get_committed_index(get_state(member_list, member_id)))
            for member_list in lists)
        for member_list in lists:
            if member_list.is_on_primary and (
                    STATES.index(get_state(member_list, member_id))
                    < committed_indexes.get_before(member_list.start_time)):
                yield Violation("membership",
                                f"{member_list} lacks a committed change of id {member_id}")
