"""Compares tables and change streams with what pgbench sent. Shares no code with the server."""


class Violation(Exception):
    """A table or a stream contradicts what the clients observed."""
