# An edge and a member that could never be heard were awaited for good

Two leads of an independent test of access, both then shown on real processes.

**How it showed.** An edge had reported to a cluster that ran `--open`, and was gone when that got `--keys`. Cameras that it might have had got 503 for 404, and no name's revocation was confirmed, even after its token was revoked.
And one changed digit among the `members` of one `revocations.json` made up a relay, for which its relay then waited at a start of all.

**Cause.** An open door's pass has no ID and no expiry, so nothing could end it. The file's digest covered only the list.

**Fix.** Such a pass has lapsed once there are keys. The file has a second digest, `rest`, which older releases ignore. If that is wrong, the relay keeps the list and otherwise starts as an empty one.

**Tests.** `TestAnEdgeThatCameThroughAnOpenDoorLapsesOnceThereAreKeys`, `TestDamageBesideTheListMakesUpNoMemberOrEdge`.

**Cost.** After a change from `--open` to `--keys`, an edge is unknown until it has reported with its token.
