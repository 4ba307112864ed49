# Relays gave the cluster's credentials to a known stranger

Found by a tester of the relays.

**How it showed.** A web server that had a dead relay's address got twelve a second. With them it could pull video, and read who was watching.

**The cause.** Only what clients are told was filtered.

**The fix.** Before an offer or a question to such an address, a relay looks again with no token, unless the Bus hears a relay of that name (`Server.vet`). A relay's first list could also outrun its first look, which failed an older test once on a busy host. It now waits for that.

**The test.** `TestAWebServerThatIsKnownForOneGetsNoCredentialsOfTheCluster` fails without it.

**The cost.** One more request before the first dial of a peer that is back. A proxy must pass `/api/cameras` between relays, or without NATS they take each other for strangers.

**What is left.** What is sent in the seconds before a stranger is found, and to one that only fails, [as for clients' tokens](tokens-to-a-stranger.md). Only `https://` prevents that.
