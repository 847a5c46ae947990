"""Failover drills, measured from the side of an application with a connection pool."""
