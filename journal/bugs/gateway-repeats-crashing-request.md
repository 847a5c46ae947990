# Bug: gateway repeats crashing request

**Found by** independent testers of the connectors and of the code (models).

**Symptom.** A gateway repeated a request that had crashed the primary, until the cluster had no quorum.

**Cause.** A relay cannot tell that request from the others that were running. A limit on repetitions is not
enough, because the second crash already costs the quorum of three or four nodes.

**Fix.** The handler of a fatal signal sends the other members a prepared notice with the ID of the running
session. The next primary ends that session with 08007 and repeats the others' requests. If the signal came in no
session's task, such as a parallel worker, all uncommitted running requests get 40001.

A kill for lack of memory sends no notice. So a primary checks its memory every 50 ms, and reports in its status
when that exceeds four fifths of its limit, or the documented bound by 256 MiB. A relay whose link then fails does
not repeat its statements. After any other kill, a request during which two primaries died gets 40001
(`test_request_is_not_repeated_after_two_primaries_died`). A kill that comes before the report, or because other
processes took the memory, is therefore still repeated once: it looks like any other kill, whose requests must be
run again. A client's own retry is not limited.

**Test.** `test_request_that_crashes_the_primary_is_not_repeated` in `tests/integration/test_former_primaries.py`,
and `test_request_that_exhausts_the_memory_of_a_killed_primary_is_not_repeated` in
`tests/integration/test_interrupted_requests.py`, which sends SIGKILL in place of the kernel.

**Gateways of release 0.2.0** do not say where their repeated input ends, so the node failed only the first request,
and nothing after a recovered commit. An independent tester of the fix (a model) showed that a statement after a
commit or a pipelined `BEGIN` ran again, and that a lone Flush failed the next request. The input now counts as
repeated until the node sends a response and has no further input in its buffer
(`test_abort_of_the_primary_fails_the_pipeline_of_an_old_gateway`). A pipeline above 8 KiB can still be repeated in
part, if one of its requests ends exactly where a read does.

**Cost.** A crashing process lives up to 400 ms longer. An innocent request can get 40001 instead of a repetition.

`test_long_pipeline_of_an_old_gateway_is_not_repeated` in `tests/known_issues/test_open_mixed_cluster_bugs.py`
shows the repetition of a pipeline above 8 KiB.

**A member that connected after the election** got no notice for up to 1 s, until the primary next read the addresses. The
test then failed in 3 of 33 runs on a loaded machine, and in none of 60 with a pause before the crash. A primary that
lacks an address now looks again every 20 ms.
