# A camera that restarted as its relay died got 404

Found by a tester of the relays.

**How it showed.** It published on a live relay, but the others left it out of their lists for 2 to 5 s.

**The cause.** Its new claim had a lower epoch, so it lost to the dead relay's. Nothing weighed it again until the next roster.

**The fix.** When a peer is found to be gone, the claims that it had beaten are weighed again.

**The test.** `TestACameraThatRestartsAsItsRelayDiesIsFoundOnceThatIsGone` fails without it.

**The cost.** None.
