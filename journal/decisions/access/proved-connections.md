# A credential goes only into a connection that has proved itself

## The problem

Two relays on `http://`, a camera and a viewer. One relay is killed, and a web server that only says 404 takes its port.
In 25 s it got the publisher's token 3 times, the viewer's 3, and a relay's credential 15. No client had been given that address.

[Two](../../bugs/access/tokens-to-a-stranger.md) [earlier](../../bugs/access/credentials-to-a-stranger.md) fixes had relays look at silent addresses and leave strangers out of routes.
That could not be whole: clients remember addresses, a 502 looks like a proxy, and an address can change hands just after a look.

## The options

| | Why, or why not |
|---|---|
| Look before each request | A round trip each, and the request may take another connection |
| Tokens bound to a client's key | Changes every portal, and no stock encoder could use them |
| Only `https://` | The first trial would need a certificate |
| **Challenge each connection** | Chosen. One round trip for each `http://` connection, and none on `https://` |

Only the last was built. With it the same web server gets 0, 0 and 0. The looking no longer guards a relay's own credentials, but still keeps such addresses out of lists and routes.

## What the challenge had to allow for

**A server that forwards the challenge** to a live relay brings back a good signature. So the relay signs its own URL too.
But a balancer does just what that server does, and an alias has the wrong name as well. Three rules tell them apart:

- The challenge names both ends of the connection, and the relay signs whether that is the one it came on. An alias passes so, and no proxy does.
- Only an address that the user gave may be a balancer.
- It stops being allowed that once it has proved to be a relay's own.

**The key is kept.** Learning it again from a given address would let clients outlive a change of the secret, but would hand
the token to any other cluster's relay that took the port. A lone relay with no secret has a key that anybody can work out, so that one is never kept.

**A program's own RoundTripper** hides its dials. The challenge then goes through it as a request, and `httptrace` says which connection
each took. One that has not proved itself is closed before the token is written. Through a forward proxy even that means nothing, so there the challenge only comes first.

**Pages and stock clients** cannot choose a connection, so they are kept from `http://` addresses that only a relay has named.
The page learns of `--plain-http` from the API, and not from a served file, since those are cached for good.

That left the page's own origin. With its relay killed, and a mock on that port 3 s later, an open page sent the mock its token 36 times in 8 s.
To ask before every request would add a round trip to each join, and still prove nothing of the next connection. So a page asks for `/api/proof`,
with no token, only where it has been refused. The same run then gave no token, and the picture was back about a second after the relay.

**An external NATS** carries a signature in a header. In the body, older relays could not have read the message.

## Upgrading

Three relays of `b42cf987` were replaced in turn, under four of its publishers and four of its viewers in another network namespace. Each row was run once, all four together on two cores.

| | Drains, s | Longest gap between frames |
|---|---|--:|
| HTTPS, embedded NATS | 1, 2, 2 | 154 ms |
| HTTPS, external NATS | 2, 2, 1 | 183 ms |
| HTTP with `--plain-http`, embedded | 2, 2, 21 | 185 ms |
| HTTP with `--plain-http`, external | 1, 1, 21 | 175 ms |

Over HTTP a new relay sends an old one no credential, which is the likely cause of the slow last drain; that was not traced. Nobody froze, so nothing was built for old relays.

## Wrong guesses

- That the looking could be deleted whole. Older Go clients make no challenge, and nor do pages and stock clients under `--plain-http`, so they would have lost what it gave them.
  A list that leaves such an address out says that it does not know all, or a client that had heard from the rest would take it for complete.
- That unsigned messages could simply be ignored. With no `--peers`, the first new relay then took itself for the whole cluster, and called its empty list complete.
  While a relay hears any, it now says that it does not know.
- That every proxy would pass a proof on as it is. The lab's `link` rewrites relays' names in JSON, which would break the signature, and now leaves that one answer alone.
- That a Transport would give a WebSocket's request the connection that had just carried the challenge. It keeps those for upgrades in a pool of their own,
  so a viewer with UDP blocked had no picture behind a wrapped Transport. The challenge now carries the same `Upgrade` header.
- That the round trip would cost only its own time. A dial that shows no step for 300 ms is hedged, so the proof has to count as one, as a TLS handshake does.
