# A token's last session was held by one of no use

Found by a tester of the operator's tools.

**How it showed.** With `--sessions 1` and UDP blocked, a viewer never had a picture. And a camera with such a token that was killed and restarted was dark for 30 s.

**Cause.** The viewer's own UDP offer still counted when its WebSocket came, and the dead camera's session until it timed out.

**Fix.** A token that is at its limit may end a steered session of its own, for the same camera, that has been silent for 3 s. A WebSocket may also end one that has yet to open (`server/makeway.go`).

**Cost.** Two viewers that share a token of one session can take it from each other while one is joining or cut off. A stock client's dead session still counts for 30 s, since a healthy one may be as quiet.

**Tests.** `TestAViewersOwnBlockedOfferDoesNotTakeItsTokensLastSession` and `TestADeadSessionGivesUpItsTokensLastPlace`.
