"""Reads walshift_members on every node, and checks the recorded lists."""

import time

from tests.fault.history import SUCCESS, MemberList, RunningMaximum, Violation

# In the order of a member's life. Each is logged only after the previous record has committed.
STATES = ["absent", "learner", "joining", "voter", "leaving", "removed"]


def read_members(session, is_final=False):
    with session.record(MemberList(is_final=is_final)) as member_list:
        # In this order, an addition between the two queries cannot look like a removal.
        member_list.next_id = session.fetch_value("SELECT walshift_next_node_id()")
        member_list.members = session.execute(
            "SELECT id, name, state FROM walshift_members ORDER BY id")


def poll_members(workload, session):
    session.is_on_primary()
    time.sleep(0.1 * workload.slowdown)
    read_members(session)


def read_final_members(session):
    read_members(session, is_final=True)


def get_state(member_list, member_id):
    """A demoted member counts as a voter, because its restoration repeats only "joining"."""
    state = next((state for each_id, _, state in member_list.members if each_id == member_id),
                 "removed" if member_id < member_list.next_id else "absent")
    return "voter" if state in ("demoting", "demoted") else state


def get_committed_index(state):
    """Returns the index in STATES that has certainly committed when a node shows `state`."""
    return STATES.index("learner") if state == "removed" else STATES.index(state) - 1


def check_member_lists(history):
    lists, names = history.select(MemberList, SUCCESS), {}
    for listing in lists:
        changing_count = sum(state in ("joining", "leaving", "demoting")
                             for _, _, state in listing.members)
        if changing_count > (0 if listing.is_final else 1):
            yield Violation("membership", f"{listing} has {changing_count} unfinished changes")
        for member_id, name, state in listing.members:
            if state != "learner" and names.setdefault(member_id, name) != name:
                yield Violation("membership", f"{listing} reuses the id of {names[member_id]}")
    if len({repr(listing.members) for listing in lists if listing.is_final}) > 1:
        yield Violation("membership", "the nodes end with different members")
    for member_id in names:
        committed_indexes = RunningMaximum(
            (listing.end_time, get_committed_index(get_state(listing, member_id)))
            for listing in lists)
        for listing in lists:
            if listing.is_on_primary and (STATES.index(get_state(listing, member_id))
                                          < committed_indexes.get_before(listing.start_time)):
                yield Violation("membership",
                                f"{listing} lacks a committed change of id {member_id}")
