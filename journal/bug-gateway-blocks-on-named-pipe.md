# Bug: a gateway blocks on a named pipe

Found by an independent tester of 416349b (a model), which caused it. If `--key-file` is a named pipe and `--cert-file`
changes, the gateway ignores SIGTERM.

Cause, from reading: the reload blocks while it opens the pipe, and the shutdown waits for that thread.

The bug is open, and `test_gateway_with_its_key_in_a_pipe_stops` shows it. That commit stays, because without it a key replacement stops every gateway.
