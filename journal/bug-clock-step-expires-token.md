# Bug: a clock step expires a session's token

Found by the history checker of an independent tester (a model), in one run of 91,189 transactions. Two gateway
sessions began while their primary's clock was stepped. When that node stopped a few seconds later, both ended with
28000, "its token has expired", instead of moving.

Cause, from reading: `TokenAuthority::verify_token` compares the issuer's expiry time with its own wall clock. The
checker's steps are 20 s or an hour, and its record does not say which this one was.

The bug is open. `test_token_from_a_stepped_clock_is_accepted` shows it with a step of an hour.

That run also reported a missing local slot. It had been created during a fault that restored an older copy of its
node's directory, and a local slot does not survive the loss of that disk.
