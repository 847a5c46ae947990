"""Open bugs of sessions that move between nodes."""

import contextlib

from relay_support import LinkProxy, RawSession
from test_wire_protocol import SYNC, encode_bind, encode_execute, encode_parse, encode_statement

from bench.gateway import start_gateway
from bench.system import wait_until
from tests.known_issues.support import mark_open_bug


@mark_open_bug("recovered-parse-uses-final-settings")
def test_recovered_statement_keeps_the_time_zone_of_its_parse(node, stack):
    node.execute("CREATE TABLE events (time timestamptz)")
    proxy = stack.enter_context(contextlib.closing(LinkProxy(node)))
    session = RawSession(stack, stack.enter_context(start_gateway(node.cluster, [proxy.address])))
    execution = encode_bind(statement="add") + encode_execute()
    proxy.drops_output = True
    session.send_request(encode_parse("INSERT INTO events VALUES ('2020-01-01 00:00')", "add")
                         + execution + encode_statement("SET TimeZone = 'Asia/Tokyo'") + SYNC)
    wait_until(lambda: node.execute("TABLE events"), "the commit")
    proxy.cut_link()  # Trigger.
    session.read_response()
    session.exchange_messages(execution + SYNC)
    assert node.execute("SELECT count(*), count(DISTINCT time) FROM events") == [(2, 1)]
