# Bug: new configuration starts empty cluster

New `cluster init` output on all hosts, or a 0.1.0 configuration with a missing directory, starts an empty
cluster that looks healthy.

Listed by a review (a model) of the project's manual, journal and earlier work. The suspected cause is in
`src/server/cluster_creation.cc`.

The bug is open. It has no expected-failure test yet.
