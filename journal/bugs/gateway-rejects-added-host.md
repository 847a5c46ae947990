# Bug: gateway rejects added host

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Gateways rejected a node on an added host, so all their clients were down once it was the primary.

**Cause.** The members' certificate names only the hosts of `cluster init`, and a gateway verified the host name.

**Fix.** A relay accepts a trusted, self-signed certificate with the name `walshift` for any host. All members
share its key, so the host name proved nothing more. Other certificates must name their host.

**Test.** `test_idle_gateway_finds_a_primary_on_an_added_host` in `tests/integration/test_former_primaries.py`.
