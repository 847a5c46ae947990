# The peer secret could not be replaced without an outage

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Symptom:** a removed host could sign session tokens and promotions for ever.
- **Cause:** a node knew one secret, so nodes with the old and the new one refused each other.
- **Fix:** a node also accepts the secret in `peer_secret.alternate`, for peers, tokens, revocations and crash
  notices. The runbook replaces the secret in three rolling restarts. A second line in `peer_secret` was
  rejected, because an existing secret may have several.
- **Test:** `tests/integration/test_secret_replacement.py`.
- **Limits:** `remove-node` does not do that by itself: it cannot write the other hosts' files.
