# Bug: valid slot cannot decode

A slot shown as valid is unreadable after a row filter error, conflicting column lists, wal2json format 1 output
above a quarter of `memory_budget`, or a name shared by a cluster slot and a local slot. A drop of that name
removes the local slot.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
