# A link is a stored grant, held on a lease

## The problem

A contractor could be let in only by a token from whoever held the signing key, and no record showed that they had downloaded a recording.
An inspector should be able to do it from the page, though relays hold no key that makes tokens, and there is no database.

## Where a link lives

| Option | Against |
|---|---|
| A token signed with a key derived from the cluster's secret | every relay could make tokens that last, and none could be listed |
| A list that relays merge, as they do revocations | needs a `--state-dir` and every relay for a confirmation. People who are not operators could fill it |
| **An object in the store, named by the hash of a random text** | a guest's picture depends on the store. Whoever can write to that folder can make a link |

Only the last was built. Reading the store gives nobody a link, and a forged grant is still bounded by the groups that may share.

## Revoking

Overwriting the grant would need one `GET` for a check. But a first `PUT` that was given up on can arrive after its retry, and after the revocation, and would bring the link back.
So a revocation is an object of its own, and nothing is ever replaced with other content. One listing of the link's folder shows both, so a store that has lost sight of the revocation has lost the grant too.

A relay takes a link for 3 s from when it *asked* the store, and asks each second. It needs no word from its peers, so a relay that is cut off from everything stops too.
The lease was 4 s at first. Sessions are looked at once a second, so that left nothing of the promised 5 s for a busy machine.
The price of 3 s is that a store which takes over 2 s to answer stops guests' pictures. Such a session is ended as one that may come back, and not as denied.

A link carries its maker's sign-in, so a revocation of the name covers it with no write to the store. It carries the maker's groups and not their rights, and is worked out again from the file at each look.

## Downloads

The history of viewings is sampled once a second and copied to peers after 2 s, so a relay that dies loses its last. For evidence, a clip is recorded in the store *before* it is sent, and is refused if that fails.
That costs each clip one `PUT`, and is why `--share` is off by default: existing relays have keys that only read. They log each clip instead.

## The fault test

`TestNoConfirmedLinkOrRevocationIsLostAndNobodySeesMoreWhileRelaysAndTheStoreFail` runs three relays and an S3 server as processes. It kills, pauses and cuts them in a seeded order while links are made, used and revoked, and then restarts all.

A run has 65 to 100 links and 2,000 to 3,500 requests by their holders. In fourteen runs of eight seeds, twelve of them under the race detector, nothing confirmed was lost, and no request was let in that should not have been.
The last frame of a revoked link was captured at most 3.5 s after the confirmation, and as a rule under 1 s.

| A fault put in on purpose | What the test said |
|---|---|
| A lease of 300 s | a relay that was cut off sent video for too long |
| A link is confirmed before its grant is written | links that nobody had revoked got 401 |
| A download is recorded a second after it is sent | downloads were not in the history |

Its first workload proved nothing: once the first maker was revoked no link could be made, and 7 were. The test now fails if a run lacks any kind of outcome.
