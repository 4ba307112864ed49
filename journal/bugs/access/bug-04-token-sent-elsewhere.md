# Bug 4: a crafted link sent the token to any server

Found by the review of the viewer.

**How it showed.** Opening `https://RELAY/#camera=x%0Ahttps://stranger` and signing in made the page offer to the stranger, with the inspector's token. A portal that takes `camera` from its address needed no sign-in.

**The cause.** The worker hands the module a camera and its relays as lines of text, and a name could hold a newline.

**The fix.** The element refuses what is no camera's name, says so, and dials nothing. That also covers `..` in a path, and plain WHEP. Three siblings are closed too:

- Whatever is passed as a line stays one line, and a list that is too long loses whole lines. One that was cut short could name another host.
- A session's address, from `Location` or a WebSocket's greeting, is taken only as a path on the relay that answered, as the Go client has it. A renewed token goes there.
- An empty `relays` means the default. Plain WHEP used to offer to a path on the portal's own server.

The other things that a link can say (`wall`, `max-layer`, `token`) reach no address but as an escaped query. The operator's page takes its relays from the API alone.

**The cost.** None.

**Tests.** `TestACamerasNameCannotSendTheTokenElsewhere` in Chromium, and `web/test/token.test.js`.

**What is left.** `relays` is the portal's word for what a relay is. A portal must not fill it from a link, as `docs/player.md` now says.
