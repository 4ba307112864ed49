# An edge kept cameras that its new token did not name

A lead of an independent test of edges.

**How it showed.** On the real programs, an edge's token was replaced by one for other cameras. 8 s later it still pulled and forwarded the first, for new viewers too.

**Cause.** A renewal that is refused leaves the session on its old token, which may last for months. That suits a client, which goes back to the old one. An edge does not.

**Fix.** The cluster ends an edge's session when a good token of that edge does not allow it. Both cameras were then gone, and came back with a wider token.

**Test.** `TestAnEdgesNewTokenEndsOnlyTheSessionsThatItDoesNotAllow`.

**Cost.** None. The old token is still good in other hands until it is revoked.
