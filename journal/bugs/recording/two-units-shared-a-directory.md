# Two units shared a directory

**Found by:** an independent test of access.

**How it showed.** After the relay's restart, a camera on the same machine could begin no piece.

**Cause.** Both units had `StateDirectory=steadycast`, with different users.

**Fix.** The camera's is `steadycast-camera`. An independent test of upgrades then found that the old place had become read-only, so the unit still allows it.

**Tests.** `TestNoTwoUnitsShareAStateDirectory`.

**Cost.** On a machine with both units, the recordings must be moved, and `--record` changed.
