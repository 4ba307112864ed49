# Relays served a revoked key's video until its gateway marked it

Found by an independent test of faults.

**How it showed.** A gateway that reached the store but no relay went on uploading a revoked pilot. Relays gave clips from 4 s and 15 s after a confirmed revocation. With that gateway's disk lost, they did so for good.

**Cause.** Relays knew what was revoked, and only the gateway's disk knew which key each piece came by.

**Fix.** A piece's name has its key's serial, and for how long the gateway had heard that the key was good. A relay reads its store through `archive.Unrevoked`, which applies the gateway's own `BadFrom`, `Overruns` and `CutAt`. The good start of the piece that was open is read from that piece's file, so a clip has the same checksum before and after the gateway's marks.

| Considered | Why not |
|---|---|
| Hold uploads back while no relay answers | A lost disk would then lose good pilots' video |
| Copy the gateway's notes to the store | One more write for each piece, and reads for each list. A store can lose or expire a note and keep its pieces |
| Derive the recorder's name from the key | Its twelve digits must stay unique, and have no room for when the key was good |
| Store only the key | A gateway whose clock is ahead would lose video from before the revocation, which its own rule spares |
| Hide the whole open piece | It hides up to a piece of good video |

**On the real programs.** The relay moved to a port that the gateway did not know, and one of two pilots' keys was revoked there. Times are from the revocation.

| Asked | Listed until | Frames at 4 s and 12 s |
|---|--:|---|
| A relay of `5e48cfb0` | 15.8 s | served |
| This one, also after its restart with the gateway gone | 0.4 s | 503 |
| Either, once the gateway was back | 0.4 s | 503 |

The other pilot's recording stayed whole, and the older relay listed and cut the new pieces with no false hole. A first try killed the gateway's one relay in a cluster of three. That showed nothing, since the gateway had learnt of the others and hung up.

**Cost.** No request more for a list, but one read of the open piece for each revoked key, which a relay remembers. Parsing and listing 3,600 names from memory took 110, 82 and 67 ms, against 113, 70 and 67 with no key, on busy cores.
A gateway's names are up to 21 characters longer. So they have room for about two silences or one hole fewer, and a piece with many holes ends sooner.

**Tests.** `TestAReaderLeavesOutJustWhatAGatewayThatIsCutOffAndLostWouldHaveSetAside`, `TestNoRelayServesARecordingOfARevokedKeyThoughNoGatewayMarksIt`, `TestANameHasItsStreamKeyWhereAnEarlierReaderPassesOverIt`, `TestANameThatIsFullKeepsItsStreamKeyAndAllItsDamage`.

**What is left.** Earlier pieces name no key, and `recording --in` has no list, so both still depend on the marks. So does a key that a full list has dropped.
A name cannot learn that its key was heard to be good after the piece was finished. If the gateway's clock is ahead by more than the time from then to the revocation, relays hide such a piece though the gateway spares it. It is not deleted.
