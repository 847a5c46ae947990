"""Consumers that do not read hold little memory, stop nobody, and can continue later."""

import re

import pytest

from bench.memory import MIB, read_peak_memory
from bench.stalled_consumers import (FunctionConsumer, StreamConsumer, create_documents_table,
                                     insert_documents, insert_end_marker, open_consumers,
                                     read_to_end_marker)
from harness.system import wait_until

BUDGET = 128 * MIB
CONSUMER_COUNT = 16
ROW_SIZE = 4 * MIB


def get_work_memory(node):
    return float(re.search(r"(?m)^walshift_work_memory_bytes\S* (\S+)$",
                           node.fetch_text("/metrics"))[1])


@pytest.mark.parametrize("consumer_type, plugin, options", [
    (StreamConsumer, "wal2json", {"format-version": "1"}),
    (StreamConsumer, "test_decoding", {}),
    (StreamConsumer, "pgoutput", {"proto_version": "1", "publication_names": "documents"}),
    (FunctionConsumer, "wal2json", {"format-version": "1"}),
    (FunctionConsumer, "wal2json", {"format-version": "2"})])
def test_stalled_consumers_release_their_memory(start_cluster, consumer_type, plugin, options):
    node = start_cluster(1, {"memory_budget": f"{BUDGET // MIB}MB"}).nodes[0]
    create_documents_table(node)
    with open_consumers(node, consumer_type, CONSUMER_COUNT, plugin, options) as consumers:
        insert_documents(node, 1, ROW_SIZE)  # One record.
        insert_documents(node, 3, ROW_SIZE)  # Chunks.
        insert_documents(node, 3000, 100)
        insert_end_marker(node)
        initial_peak = read_peak_memory(node.pid)
        for consumer in consumers:
            consumer.request_changes()
        expected = read_to_end_marker(consumers[-1])
        assert expected[0] > 4 * ROW_SIZE
        wait_until(lambda: get_work_memory(node) <= BUDGET / 16 + MIB, "the memory's release")
        query = "SELECT count(DISTINCT i) FROM generate_series(1, 50000) i"
        assert node.fetch_value(query) == 50000
        assert [read_to_end_marker(consumer) for consumer in consumers[:2]] == [expected] * 2
        assert read_peak_memory(node.pid) - initial_peak < BUDGET
    wait_until(lambda: get_work_memory(node) < MIB, "the release of the queues")
