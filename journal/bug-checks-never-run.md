# Bug: checks never run

Found by a reader of the manual and the journal (a model). The two-hour soak, random `hung_disk` faults, and the
sanitizers on relays, gateways, warming and degraded primaries had never been run. No test can show that.

All attempts below used 2b298d7 on 8 cores, beside other work with a load average of 35 to 75.

| Run | Result |
|---|---|
| Soak, first try | Round 2 timed out: its consumers did not finish in 120 s. The history shows that each stream succeeded and advanced, by one or two transactions, so the clients were probably starved. |
| Soak, with a higher CPU priority | In round 3, one consumer had not caught up 10 s after its node's disk had been full for 10 s. It was still advancing on other nodes. |
| ThreadSanitizer on the gateway, relay, warming, degraded disk and fault tests | No report. 254 tests passed. One memory bound failed, as did five histories under faults, whose messages were lost when the run was stopped. |
| ASan and UBSan on 44 files of the integration tests | No report. 867 tests passed before the run was stopped. Three drills lacked their load generator, and two tests of memory bounds and one of deep nesting failed, whose messages were lost too. One deep expression overflowed the unoptimized stack, which also failed the 16 tests that shared its node. |

The server did not compile with either sanitizer, because of an unused function. That is fixed, and
`tests/run_sanitizer` now builds the load generator.

The next attempts used 7f3565d, on the same loaded machine but with a much higher CPU priority.

| Run | Result |
|---|---|
| Soak | It failed after 105 minutes and 550 faults. Its 38 complete rounds had 3,468,482 order commits and no violation. The two nodes that were never restarted used between 109 and 126 MiB when idle, with 38 to 40 descriptors. The check of growth, which comes last, did not run. |
| ThreadSanitizer on the six groups of `test_history_survives_faults` | All passed, with no report. |
| ThreadSanitizer on the extended fault test | No report, but its consumers did not finish in 120 s. They were still advancing, by one transaction for each stream of 3 to 5 s. |

In the soak's last fault, a standby could store no WAL for 13 s, and was then killed. It refused logins for about
7 s after its restart, while it caught up, and its consumer had not caught up 10 s after that restart. The logs show
no stall. Ten earlier recoveries had taken 7.7 to 9.9 s. The limit was left as it is.

Open: the soak and the remaining tests under the sanitizers need a quiet machine. Random `hung_disk` faults have not
been run.

Later, all 12 tests of `tests/fault/test_faults.py` passed on 9cb96e7 under ASan and UBSan, with no report. Before 0.4.0, 24 random faults of the
kinds `hung_disk`, `flip_store_and_outage` and `flip_extent` passed too. [The soak](soak.md) has its later runs.
