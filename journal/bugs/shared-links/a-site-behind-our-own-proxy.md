# Behind a proxy on the relay's machine, WebSockets escaped their site

Found by a tester of the operator's tools.

**How it showed.** Six viewers took 227% of their site's stated capacity, and all proxied viewers were listed, and grouped, at 127.0.0.1.

**The cause.** A WebSocket's address was that of its connection.

**The fix.** For a request from 127.0.0.1 or ::1 it is the last entry of `X-Forwarded-For`, if there is one. The six now take 78%, and their site is listed.

**The cost.** A proxy must set that header. Behind one that passes the client's own on, a viewer with a token can name its address, and so its site.

**The test.** `TestAWebSocketBehindAProxyIsKnownByItsViewersAddress` fails without it.

**A gap in that fix,** found by another tester: an address with a port was ignored. `TestAProxyMayNameAViewersPortToo` fails without its mend.

**Open.** A proxy that only passes bytes tells the relay nothing. The PROXY protocol would, and is not spoken. We did not try treating such viewers as having no address: an office among them
would then oscillate, whereas strangers at one address are told apart, as a carrier's are. `TestAWebSocketIsAtItsSiteBehindAProxyThatOnlyPassesBytes` is expected to fail.
