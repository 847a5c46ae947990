"""The workload of `--inventory`: reservations, triggers, index builds, backfills and shards.

It needs cluster version 4.
"""
