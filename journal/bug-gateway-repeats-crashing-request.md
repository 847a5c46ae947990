# Bug: gateway repeats crashing request

**Found by** independent testers of the connectors and of the code (models).

**Symptom.** A gateway repeated a request that had crashed the primary, until the cluster had no quorum.

**Cause.** A relay cannot tell that request from the others that were running. A limit on repetitions is not
enough, because the second crash already costs the quorum of three or four nodes.

**Fix.** The handler of a fatal signal sends the other members a prepared notice with the ID of the running
session. The next primary ends that session with 08007 and repeats the others' requests. If the signal came in no
session's task, such as a parallel worker, all uncommitted running requests get 40001. A kill for lack of memory
sends no notice; a request during which two primaries died gets 40001
(`test_request_is_not_repeated_after_two_primaries_died`). Such a request can therefore still end two nodes, and a
client's own retry is not limited.

**Test.** `test_request_that_crashes_the_primary_is_not_repeated` in `tests/integration/test_former_primaries.py`.

**Cost.** A crashing process lives up to 400 ms longer. An innocent request can get 40001 instead of a repetition.
