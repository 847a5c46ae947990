# Bug: pgoutput omits Relation and Type messages after DDL

Found on the release build of 0.2.0 by an independent tester of the connectors (a model). No message followed
`DROP NOT NULL`, a new default or primary key, or an enum's rename, which connectors need in order to reload a
table's definition.

Cause: a Relation message was dropped if its bytes were unchanged. Fix: it is dropped only if the nullability,
defaults, primary key and Type messages are unchanged too. My first version resent it after any change to the
table's catalog object. That includes `TRUNCATE`, and so changed the output that the format fixtures pin. No
cost.

Test: `test_relation_is_described_again_after_a_change` in `tests/integration/test_pgoutput_streams.py`.
