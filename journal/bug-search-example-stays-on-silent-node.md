# Bug: search example stays on silent node

`examples/search_index.py` does not reconnect when its node stops responding.

Found on the release build of 0.2.0 by an independent tester (a model).

The bug is open. It has no expected-failure test yet.
