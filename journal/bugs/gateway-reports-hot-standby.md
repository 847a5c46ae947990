# Bug: gateway reports hot standby

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A gateway's login could report `in_hot_standby=on`, so `target_session_attrs=read-write` failed.

**Cause.** The setting described the node of the login, which the session leaves before its first statement.

**Fix.** It is `off` for a relayed session.

**Test.** `test_gateway_login_on_a_standby_reports_a_primary` in `tests/integration/test_former_primaries.py`.
