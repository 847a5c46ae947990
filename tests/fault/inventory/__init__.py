"""The workload of `--inventory`: reservations, index builds, and consumers of backfills and shards.

It needs cluster version 4.
"""
