# Revocation without a leader

Throwing out one contractor meant withdrawing the signing key, which also threw out every other viewer and stopped the cameras.
A revocation is the first thing that a relay cannot rebuild from its clients, and the cluster has no leader and no quorum.

## The options

Only the last was built. The others fell to a requirement, and have no figures.

| Option | Why not |
|---|---|
| A file on each relay, as gateways had with `--revoked` | Nobody says which relay missed it, and a new machine starts without it |
| NATS's key-value store | It needs a quorum, and a running cluster otherwise needs no NATS |
| A digest in each beat | The state machine's packets would change, and a list of 0.7 MB would share the loops with video |
| A set that only grows, compared by HTTP | Chosen. All 151 scenarios that `make same` compares are unchanged |

The relay that takes a revocation tells every member at once, which gives the receipt. After that each relay asks, once a second, every peer that is not known to have its digest, and two of those that are.
So a fleet at rest costs each relay two small requests a second at any size, and one working link toward a relay is enough: under 3 s among 60 in virtual time.
A relay that nobody can call, and that can call few, finds out by its turn through the members, in 30 s at most among 60.

Lists that differ are sent whole. At the limit of 10,000 entries that is 740 kB before gzip: three relays, two of them without it, were ready in 0.67 s, and one more revocation took 0.12 s.

## Choices

- **Confirmed means every member's disk.** With anything less, the relay that missed it may be the first to start after a loss of power, and would admit the token. Anything less has its own exit status.
- **A name is revoked up to a time.** A ban that can be lifted needs an order between two operators' words on two sides of a cut. With a time, merging is `max`, and lifting is making a new token. Tokens gained `iat` for this, and those without it count as old.
- **Entries are dropped only when the list is full,** by a horizon that is itself merged. If each relay pruned by its clock, one whose clock jumped ahead would forget for good.
- **Being told is not catching up.** An empty relay saves what it is sent, but its file says `founded: false`, or a crash would turn it into an old relay that starts alone.
- **Members are saved too.** Otherwise, after a restart of all, relays that meet by NATS would confirm a revocation without the one that is still down.
- **The operator's word is a file.** An empty relay cannot know whether an operator's token is revoked, and a flag would stay in the config for the next time.
- **The secret changes in three rounds.** With two, the first relay to use the new one meets peers that do not accept it yet. Clients on `http://` pin a key that comes from the secret, so the old key signs the new.

## Wrong guesses

- A gateway that had not heard the list at first refused pilots. That loses recordings whenever its token is bad or the relays are away, which a test forbids. It now records, holds back only the publishing, and keeps the list beside its recordings.
- Refusing a download's next write looked enough. Toward a stalled reader there is no next write, and the kernel goes on delivering what it holds, so the connection is reset.
- Resetting on expiry too took a still's headers with it. That is left as it was.
- "All members have answered" first needed the list of members to be complete. Older relays cannot give one, so the first relay of a rolling upgrade never started. Only a run with the old binary showed it.

## Measured

Three relays in network namespaces, a camera, a gateway and 15 other viewers, on three cores. The revoked tokens were made by the release before.

| | Runs | Best | Worst |
|---|---|---|---|
| From the command's start until the token's three viewers had exited | 6 | 0.48 s | 0.82 s |
| The same, until a pilot's ffmpeg had | 3 | 1.01 s | 1.12 s |
| A relay learns after a cut of 4 to 11 s heals | 3 | 0.01 s | 0.13 s |
| After a pause | 1 | | 0.06 s |
| All killed, one disk old and one empty: from the last one's start until all admit | 3 | 0.22 s | 0.26 s |
| A restart beside a live and a dead peer | 1 | | 0.15 s |
| A restart with both peers dead | 2 | 5.08 s | 5.09 s |

Of 56,196 requests with tokens whose revocation had been confirmed, none got in, and no other session was ended. All 15 viewers lasted through the nine restarts of a change of secret.
