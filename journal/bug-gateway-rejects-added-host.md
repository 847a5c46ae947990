# Bug: gateway rejects added host

When a node on an added host becomes the primary, gateways refuse its certificate and serve nobody.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/cli/cluster_layout.cc`, `src/runtime/certificate.cc`, `src/runtime/tls.cc`.

The bug is open. It has no expected-failure test yet.
