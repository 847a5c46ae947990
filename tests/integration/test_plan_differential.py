"""No plan changes a result. SQL_DIFFERENTIAL_SEED_COUNT multiplies the number of statements."""

import pytest

from tests.integration.plan_generator import (
    INDEXES, PARTITIONED_INDEXES, PARTITIONED_TABLES, TABLES, PlanGenerator)
from tests.integration.slot_support import hold_injection_point
from tests.integration.sql_outcome import describe_difference, read_outcome
from tests.integration.test_sql_differential import SEED_COUNT

ROUND_COUNT = 3
TEMPLATES_PER_ROUND = 10
# The executions of a template share its cached plans.
EXECUTIONS_PER_TEMPLATE = 3


@pytest.mark.parametrize("has_statistics", [False, True], ids=["defaults", "statistics"])
@pytest.mark.parametrize("has_indexes", [False, True], ids=["keys", "indexes"])
def test_random_plans(shared_node, connection, postgres, has_indexes, has_statistics):
    compare_plans(shared_node, connection, postgres, f"plans_{has_indexes}_{has_statistics}",
                  f"{TABLES}; {INDEXES * has_indexes}", has_statistics)


@pytest.mark.parametrize("has_indexes", [False, True], ids=["keys", "indexes"])
def test_partitions_give_the_results_of_plain_tables(
        shared_node, connection, postgres, has_indexes):
    compare_plans(shared_node, connection, postgres, f"partitions_{has_indexes}",
                  f"{PARTITIONED_TABLES}; {PARTITIONED_INDEXES * has_indexes}", has_indexes)


def compare_plans(shared_node, connection, postgres, schema, definitions, has_statistics):
    differences = []

    def compare_results(text, is_ordered=True):
        expected, actual = (read_outcome(session, text.encode(), is_ordered)
                            for session in (reference, connection))
        assert "sql_state" not in expected, text
        if actual != expected:
            differences.append(describe_difference(text.encode(), expected, actual))

    with (postgres.connect(options="-c jit=off") as reference,
          hold_injection_point(shared_node, "statistics_before_analysis") as wait_for_hits):
        wait_for_hits()
        compare_results(f"CREATE SCHEMA {schema}; SET search_path = {schema}")
        reference.execute(f"{TABLES}; {INDEXES}; ANALYZE")
        connection.execute(definitions)
        connection.execute("ANALYZE" * has_statistics)
        for seed in range(SEED_COUNT * ROUND_COUNT):
            generator = PlanGenerator(f"{schema} {seed}")
            compare_results("BEGIN")
            for index in range(TEMPLATES_PER_ROUND):
                # The later queries also read uncommitted writes.
                if index == TEMPLATES_PER_ROUND // 2:
                    write = generator.fill_template(generator.generate_write_template())
                    compare_results(write, is_ordered=False)
                template = generator.generate_query_template()
                for _ in range(EXECUTIONS_PER_TEMPLATE):
                    compare_results(generator.fill_template(template))
            compare_results("ROLLBACK")
            assert not differences, "\n".join(differences)
        assert has_statistics == shared_node.fetch_value(
            "SELECT EXISTS (SELECT FROM pg_stats WHERE schemaname = lower(%s))", [schema])
