# A relay with no keys said that it was ready

Found by a tester of the operator's tools.

**How it showed.** With an emptied key file, `/readyz` was 200 and `steadycast_ready` 1, while nobody was admitted.

**Cause.** Only the loops were asked, and they know nothing of keys.

**Fix.** Both also ask whether there is a key. Other relays still send it clients, and `NoKeys` still fires.

**Test.** `TestARelayWithNoKeysIsNotReady`.
