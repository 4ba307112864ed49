# Two units shared a directory

**Found by:** an independent test of access.

**How it showed.** After the relay's restart, a camera on the same machine could begin no piece.

**Cause.** Both units had `StateDirectory=steadycast`, with different users.

**Fix.** The camera's is `steadycast-camera`.

**Tests.** `TestNoTwoUnitsShareAStateDirectory`.

**Cost.** Whoever takes the new unit must move the recordings, and change `--record`.
