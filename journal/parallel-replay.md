# Replay on several threads

Replay took about 1.1 µs per random key on one thread, half of it in waits for the memtable's nodes. Sorted entries now descend in
groups, and helpers insert a large batch into disjoint subtrees.
