# A relay with no keys said that it was ready

Found by a tester of the operator's tools.

**How it showed.** With an emptied key file, `/readyz` was 200 and `steadycast_ready` 1, while nobody was admitted.

**Cause.** Only the loops were asked, and they know nothing of keys.

**Fix.** Both also ask whether there is a key. `NoKeys` still fires, and [its clients are sent on](a-relay-with-no-keys-ended-clients.md).

**Test.** `TestARelayWithNoKeysIsNotReady`.

**Cost,** by reading and not measured. A balancer takes such a relay out, as it should.
