"""Distributes the tests among pytest's workers."""

from xdist.scheduler import LoadScheduling

# Consecutive tests share their module's cluster.
MAX_BATCH_TEST_COUNT = 8


class SmallBatchScheduling(LoadScheduling):
    """xdist 3.1 assigns over 100 tests at once, so one worker ends minutes after the others."""

    def check_schedule(self, node, duration=0):
        # A worker runs a test only once it knows the next one.
        if len(self.node2pending[node]) < 2 or not self.pending:
            super().check_schedule(node, duration)

    def _send_tests(self, node, num):
        super()._send_tests(node, min(num, MAX_BATCH_TEST_COUNT))
