"""The extended workload: DDL, large transactions, foreign keys and wide rows, with a model.

A dataset is a group of tables whose transactions a version row serializes. A transaction's
statements depend only on its version and its id, so the list of committed ids determines the
rows and the decoded changes of every version. Each dataset's module has:

- SETUP, the steps that create it, and plan_change(version, change_id), those of a transaction;
- QUERIES, as (table, query): each must return the whole table, by a different access path;
- PAUSE_SECONDS, the mean time between two of its transactions.
"""

from tests.fault.datasets import foreign_keys, large_transactions, schema_changes, wide_values

DATASETS = {"foreign_keys": foreign_keys, "large_transactions": large_transactions,
            "schema_changes": schema_changes, "wide_values": wide_values}
