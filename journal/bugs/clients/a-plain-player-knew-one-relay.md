# A player on plain WHEP never learnt of another relay

Found by a tester. A portal that names one relay, as the documents allow, was dark until that very relay was back.

**Cause.** Other relays are named in a Route, and plain WHEP has none.

**Fix.** At each connection's first frame, a player that knows under four relays asks for `/api/relays`, and takes enough to make four. In Chromium the picture was back 3.6 s after its relay was killed.

**Test.** "one relay names the others", in `web/test/plain.test.js`, fails without it.

**What it cost.** One request for each connection. If the other relays cannot be reached from the browser, they are tried all the same, which can put off its return to the first by about 4 s, or by 6 s for each that answers and then brings no video.

**What a tester then found.** A pause of the camera of 4 s led the player to the next relay, and so to those that it had learnt. One that lacked the key denied it, which was taken for final, and two with their video ports shut cost 12 s. And a player that waited for its camera learnt of none.
Now a denial by a relay that was not given ends nothing. Before it turns to such a relay, the player dials its own once more if that brought frames and is still connected; and until its first frame it keeps to those that it was given while they connect. It asks for the others as soon as it is connected, or told that there is no such camera.
The picture is back 1.6 s after that pause, and 3.6 s after a kill, as before. The tests are those that use `watchByOne`, of which five fail without this.

That costs one more try at a relay that has lost the camera, or whose video alone is cut: up to 6 s. A pause of over 9 s still leads to the other relays. With a token that has expired, and its given relays dead, a player goes on asking the others once a second.
