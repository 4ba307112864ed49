# A plain page waited out each relay that was paused

**How it showed.** A page that plays by plain WHEP took 12 s to hop, when the first two relays that it knew were paused.

Found by a tester.

**Cause.** It made one offer at a time, and gave each 6 s. A paused relay's kernel takes the connection, so nothing is refused.

**Fix.** While no offer has been answered, it makes another every 0.6 s, to the next relay, and keeps up to four. The first to be answered is connected, and the rest are hung up (`player/plain.js`).

**Test.** Two of the four in `web/test/plain.test.js` fail without it. The hop takes under 2 s there. The browser is a stand-in in those tests.

**What it cost.** Where an answer takes over 0.6 s, as from far away, further offers cross the link, and each holds a seat until it is hung up.

**A fault of the fix,** found by a tester of it. A refusal was dropped while another offer waited, and one to a paused relay always does. So a bad token or a missing camera showed as "Connecting" for as long as the pause.
A refusal is now shown at once, and a denial ends the redialling, unless an offer that waits is answered. Three more tests in that file fail without it. The cost: one relay's refusal may show briefly before another's picture.
