# Certificates by ACME, with no shared state

## The problem

Each relay needs a public name and a certificate: behind one proxy, two of three drains froze a viewer. A site also has one name that leads to any relay, and
its gateways have only such a name. The authority's challenge for a shared name goes to whichever machine DNS or a balancer picks, and Let's Encrypt asks from several places.
There is no database. On a site's first day no relay has a certificate, so none can reach another.

## Options

| Who answers a challenge | For | Against |
|---|---|---|
| The machine that ordered, by TLS-ALPN-01, as `autocert` does | no port 80 | With three relays and five vantage points, a shared name passes once in 243 tries. A gateway has no port 443 |
| Any, from shared storage, as CertMagic does | one certificate for all | Needs a store with locks. Ours is optional, and relays may write only under one prefix |
| Any, told by the one that ordered | no store | Relays talk by HTTPS, which is what is missing. Gateways do not know each other |
| DNS-01 | wildcards, no open port | A library and a credential for each DNS provider, and that credential on every relay |
| **Any, from the secret** | nothing is stored or sent | Needs port 80. Whoever has the secret can have the names certified |

The answer to an HTTP-01 challenge is its token, a dot, and the thumbprint of the account's key. If every machine derives that key from the secret that they share, each can answer any token.
Only the holder of the key can make an order that such an answer satisfies. A holder of the cluster's secret could already see every camera.
Gateways derive theirs from their own secret, since they run ffmpeg on what strangers send, and must not be able to get a relay's name.

The library is `mholt/acmez`, which Caddy uses. It adds one line to `go.mod`. `x/crypto/acme` and lego were not tried.
The page's module has the same bytes with and without this change.

## What followed from it

- **One certificate for each machine, with its own name and the shared ones.** A certificate for the shared name alone would be the same set of names on every relay, and Let's Encrypt issues five of those a week.
  Gateways that have only a shared name do meet that limit, and the guide says so.
- **A second certificate, for the own name alone, only while a shared name cannot be proved.** A balancer sends nothing to a relay that is not ready, and a relay is not ready without a certificate. Without this a new site on Kubernetes would never start.
- **Each order is rehearsed.** The account is shared, so its five failed challenges an hour are too. Three relays that wait for one balancer would use them up in the first minute.
  As a strict condition, the rehearsal would never certify a machine behind a NAT with no way back in. So a machine orders all the same after a minute, and then after twice as long each time.
- **A rehearsal asks five times, and the first wait after a failed challenge is 20 s.** At first it asked once, and waited 2 minutes. In the test of a whole site, the first relay's rehearsal reached itself,
  and the authority reached a relay that had not started. A third of the shared name's visitors would then have had a wrong certificate for those minutes.
- **Waits are spread at random.** When an order fails, acmez deactivates its authorizations, which another machine's order may be using.
- **An order that names what it replaces is tried again without that.** After a change of secret the old certificate is another account's, and the authority refuses. Pebble answers 500 for one that it does not know, so the status cannot decide.
- **The file has a checksum.** A chain that has lost its last certificate still parses, and no client takes it.
- **The disk has its own goroutine.** With a named pipe in the file's place, a certificate still comes, after the 2 s that a start waits.
- **A relay with no valid certificate says that it is not ready,** to its peers too. It can still dial them, so they would otherwise send it viewers.

## Not done

A relay that is changing its secret answers with the one that it uses, so a challenge for a shared name can fail until all have changed. Renewal has a third of a certificate's life to try again.
No real authority was asked.
