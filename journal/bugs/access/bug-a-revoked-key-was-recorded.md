# A revoked key wrote into its camera's recording

Found by an independent test of access.

**How it showed.** A gateway went on recording a revoked pilot if its token could not publish that camera, or had expired. What it took while cut off stayed in the recording.

**Cause.** Relays showed a gateway only the keys that it might publish, and nothing tied a piece to its key.

**Fix.** Any publisher's token, even an expired one, is shown all revoked keys. Each key's pieces get a recorder name of their own, with a note on the disk. Those that began after the revocation are moved to `revoked/`, and marked in the store. Deleting them there was rejected, since a gateway's keys need no right to delete. So was holding back uploads, which would put good pilots' video at risk.

**Tests.** `TestOnlyAnOperatorRevokesAndAGatewaySeesOnlyStreamKeys`, `TestOnlyWhatCameByAKeyAfterItsRevocationIsSetAside`, `TestAPieceThatIsSetAsideLeavesTheStoresListToo`.

**Cost.** Publishers learn the camera names in revoked keys. An older relay still lists a marked piece.
