"""The workload of `--inventory`: reservations, and strict consumers of backfills and shards.

It needs cluster version 4.
"""
