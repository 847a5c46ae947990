"""Cluster control, workload, checkers, demonstration and benchmarks."""
