# Bug 30: the last relay listed a dead peer's cameras for ever

Found by the review of the relay.

**How it showed.** Of two relays one was killed, and then all cameras were stopped. `/api/cameras` still listed them after 45 s, with the dead relay first.
In any cluster, a plain player got 201 for 10 minutes after a camera had died with its relay. And while NATS was away the list stood still.

**Cause.** A peer is gone only by time in which the Bus is heard, so the last one never is. A gone peer's claims were kept, and counted as a camera that publishes.

**Fix.** The sessions between neighbours tell a dead peer from a dead Bus (`relay/lost.go`). A peer that has been heard by neither for 10 s is lost, and its
cameras are not listed. A plain player gets 404 for them, unless only the Bus is silent, when the camera may have moved. Without NATS a relay that is asked for the list
asks its peers for theirs, over HTTP (`server/canvass.go`).

**Cost.** `GET /peer/cameras`, to each peer at most every 2 s, and only while NATS is away and somebody asks. A silent peer then delays the list by up to a second.
A relay that is cut off from all others for 10 s lists only its own cameras.

**Tests.** `TestTheLastRelayListsNoCameraThatHasLeftADeadOneAndStopped`, `TestACameraThatDiedWithItsRelayIsNeitherListedNorOffered` and
`TestAPeersOwnWordOnItsCamerasOverrulesWhatTheBusLastSaid` (`internal/relay`); `TestTheListOfCamerasStaysTrueWithoutNATS` (`internal/server`).

**What an attempt to break it found.** In a cluster of five or more, a relay that had lost only NATS was taken for dead by those that kept no session to it,
and they gave plain players 404 for its healthy cameras. Now they dial it when a plain player asks, and say 404 once that has failed. So those who ask in the first
2 s may get 201 for a dead camera. `TestAPlainPlayerIsTakenForACameraWhoseRelayHasLostOnlyTheBus` fails without this.
