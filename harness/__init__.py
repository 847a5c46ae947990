"""Runs clusters, clients and the order checker, for both the tests and the benchmarks."""
