# A stream key that was revoked from a clock that is ahead kept its video

Found by an independent test of the operator's tools.

**How it showed.** The revocation was dated an hour ahead. A gateway that had been cut off hung up on the pilot, but listed all 26 s that it had taken since.

**Cause.** Every revocation took the later of the command's clock and the relay's. That revokes more of a name, but less of a key.

**Fix.** A key's is dated by the relay.

**Test.** `TestAStreamKeysRevocationIsDatedByTheRelay`.

**Cost.** None.
