# A player on plain WHEP never learnt of another relay

Found by a tester. A portal that names one relay, as the documents allow, was dark until that very relay was back.

**Cause.** Other relays are named in a Route, and plain WHEP has none.

**Fix.** At each connection's first frame, a player that knows under four relays asks for `/api/relays`, and takes enough to make four. In Chromium the picture was back 3.6 s after its relay was killed.

**Test.** "one relay names the others", in `web/test/plain.test.js`, fails without it.

**What it cost.** One request for each connection. If the other relays cannot be reached from the browser, they are tried all the same, which can put off its return to the first by about 4 s.
