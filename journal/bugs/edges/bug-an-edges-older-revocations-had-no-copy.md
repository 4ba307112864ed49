# What an edge had revoked before its upgrade had no copy

Found by a review of the known issues, which had it under what cannot be fixed.

**How it showed.** On the real programs, an edge of `244ad1e0` confirmed a revocation, and was upgraded. One of its relays lost its disk while the other was paused, and gave the token 200.

**Cause.** A revocation is marked for [the cluster to keep](bug-an-edge-forgot-its-own-revocation.md) as it is made. An older list has the edge's own and the cluster's, unmarked.

**Fix.** A relay with such a list fetches the cluster's whole, once it is admitting clients, and marks whatever that lacks. Its file then says so.

**Test.** `TestWhatAnEdgeRevokedBeforeItKeptCopiesIsDepositedToo`.

**Cost.** The whole list crosses the link once for each of the edge's relays.

**What has no fix.** A revocation that was made with no link is not confirmed, and after the loss of one disk only the silent relay has it. The other would have to wait for that, though it hears the cluster, so an edge whose pair is being replaced could not start.
