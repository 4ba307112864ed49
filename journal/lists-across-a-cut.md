# While a relay was cut off, every list of cameras was short

Found by a tester of the clients, with Chromium and real processes.

**How it showed.** One relay of three could not reach the others, and clients reached all. It listed only its own camera, and the others left that one out, always with 200. So the page and `watch` offered only some of the live cameras.

**Cause.** A relay cannot tell a dead peer from one beyond a cut. Only a client can, and nothing told it to look. The page also stayed with a relay that answered 503, "ask another".

**Fix.** The list names, as `unreached`, up to eight peers that left without a goodbye and do not answer. The page and `client.Cameras` ask those too, and merge the answers. The page leaves a relay that answers 5xx.

**Cost.** While a relay is dead and remembered, each list costs a client a request to it. The page does not wait for that; `client.Cameras` and `watch` wait up to 4 s if it is silent.
A program that reads the API itself must ask the `unreached` to have the whole list.

**Tests.** `TestAListNamesThePeersThatMayBeBeyondACut` (`internal/relay`), `TestAClientListsTheCamerasBeyondACut` (`internal/server`) and `web/test/list.test.js`.
On real processes the page and `watch` at each relay had all three cameras 45 s into the cut, and the arrow key played one from beyond it.

**Still open.** After ten minutes the others forget a relay that `--peers` does not name, and their lists no longer name it (`TestARelayThatIsLongCutOffIsStillNamedInLists`).
To remember it for ever would have every client ask every relay that ever died. Nor is a ninth named (`TestAListNamesEveryPeerBeyondALargeCut`); those that last had the most cameras come first.

**Three gaps in the fix,** found by a tester of it. Each left a live camera out of a list.

- A relay that had said goodbye came back cut off. A goodbye now excuses only one that `--peers` does not name (`TestANamedPeerThatSaidGoodbyeMayBeBackBeyondACut`).
- Without NATS a relay missed only the three peers that it listens for. It now names all that do not answer its own question (`TestWithoutNATSAListNamesEveryPeerThatDoesNotAnswer`).
- A client 350 ms away ran out of its 2 s. It now has 4 (`TestAListWaitsForAFarRelayBeyondACut`).

**Open,** found by a tester. When a whole cut heals, lists stop naming the relay 1 to 4.5 s before they have a camera that began there, which gets 404 meanwhile: 9 healings of 10. The relay is heard before its roster is.
No fix was tried. It could be asked until then, as [one that was astray](a-relay-off-the-bus.md) is. `TestAPeerThatIsBackFromACutIsAskedUntilItsRosterComes` is expected to fail.
