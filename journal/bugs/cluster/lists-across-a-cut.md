# While a relay was cut off, every list of cameras was short

Found by a tester of the clients, with Chromium and real processes.

**How it showed.** One relay of three could not reach the others, and clients reached all. It listed only its own camera, and the others left that one out, always with 200. So the page and `watch` offered only some of the live cameras.

**Cause.** A relay cannot tell a dead peer from one beyond a cut. Only a client can, and nothing told it to look. The page also stayed with a relay that answered 503, "ask another".

**Fix.** The list names, as `unreached`, the peers that left without a goodbye and do not answer. The page and `client.Cameras` ask those too, and merge the answers. The page leaves a relay that answers 5xx.

**Cost.** While a relay is dead and remembered, each list costs a client a request to it. The page does not wait for that; `client.Cameras` and `watch` wait up to 4 s if it is silent.
A program that reads the API itself must ask the `unreached` to have the whole list.

**Tests.** `TestAListNamesThePeersThatMayBeBeyondACut` (`internal/relay`), `TestAClientListsTheCamerasBeyondACut` (`internal/server`) and `web/test/list.test.js`.
On real processes the page and `watch` at each relay had all three cameras 45 s into the cut, and the arrow key played one from beyond it.

**Three gaps in the fix,** found by a tester of it. Each left a live camera out of a list.

- A relay that had said goodbye came back cut off. A goodbye now excuses only one that `--peers` does not name (`TestANamedPeerThatSaidGoodbyeMayBeBackBeyondACut`).
- Without NATS a relay missed only the three peers that it listens for. It now names all that do not answer its own question (`TestWithoutNATSAListNamesEveryPeerThatDoesNotAnswer`).
- A client 350 ms away ran out of its 2 s. It now has 4 (`TestAListWaitsForAFarRelayBeyondACut`).

**Three more,** found by testers.

- When a whole cut healed, lists stopped naming the relay 1 to 4.5 s before they had a camera that began there, which got 404 meanwhile. The relay is heard before its roster is.
  Until then it is now *doubted*: lists ask it, and nobody gets 404 (`relay/doubt.go`; `TestAPeerThatIsBackFromACutIsAskedUntilItsRosterComes`, `TestAListAsksAPeerWhoseCamerasTheBusMayNotHaveToldOf`).
  A list's cameras and its `unreached` are also taken at one instant. On real processes 4 healings of 4 had the 404 and the short list before, and none of 4 now.
- Only eight relays were named. Now all are (`TestAListNamesEveryPeerBeyondALargeCut`). The page asks eight at a time, and skips those that an answer does not name as `unreached` in turn, since that relay has spoken for them. That is wrong only of one that it has never heard of.
- After ten minutes the others forgot a relay that `--peers` does not name. Its address is now kept for a day, for at most 64 (`presence/vanished.go`; `TestARelayThatIsLongCutOffIsStillNamedInLists`). The cost above lasts as long.

**Still open.** After a day it is forgotten (`TestARelayThatIsCutOffForOverADayIsStillNamedInLists`, expected to fail). A relay that died sends the others just what one beyond a cut does: nothing.
So to name the one for ever is to have every client ask every relay that ever died, at addresses that have passed to others.
