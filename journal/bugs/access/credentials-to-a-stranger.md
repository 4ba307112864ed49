# Relays gave the cluster's credentials to a known stranger

Found by a tester of the relays.

**How it showed.** A web server that had a dead relay's address got twelve a second. With them it could pull video, and read who was watching.

**The cause.** Only what clients are told was filtered.

**The fix.** Before an offer or a question to such an address, a relay looks again with no token, unless the Bus hears a relay of that name (`Server.vet`). A relay's first list could also outrun its first look, which failed an older test once on a busy host. It now waits for that.

**The test.** `TestAWebServerThatIsKnownForOneGetsNoCredentialsOfTheCluster` fails without it.

**The cost.** One more request before the first dial of a peer that is back. A proxy must pass `/api/cameras` between relays, or without NATS they take each other for strangers.

## A relay that had just started

Found by a tester of that fix.

**How it showed.** A relay that was restarted sent its first offers and questions, with credentials, to a stranger that had long had a peer's address.

**The cause.** Only lists waited for the first look, and the loops dial as soon as they run.

**The fix.** Whatever goes to one of `--peers` waits for the first look at that one, and at no other, so a dead peer holds up nobody.

**The test.** `TestARelayThatStartsSendsNoCredentialsBeforeItsFirstLook` fails without it.

**The cost.** A round trip more before a relay's first dial of each peer, and a second if that peer is silent.

## What is left

What a running relay sends in the seconds before a stranger is found (`TestAWebServerThatHasJustTakenAPeersAddressGetsNoCredentialsOfTheCluster`, expected to fail). No look can prevent it, since the address can change hands just after one. And what is sent to one that only fails, [as for clients' tokens](tokens-to-a-stranger.md). Only `https://` prevents that.
