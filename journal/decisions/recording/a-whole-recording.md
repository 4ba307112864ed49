# A whole recording

## The problem

The only recorder was `watch --save`, which keeps what a viewer is given. With a pilot whose link dipped for 5 s in every 20, it lacked 17.4 and 17.8 s of 60, though every frame had reached the agent.
Everything after the agent drops what is late, on purpose. So the recording is taken before all of it, from the access units as they are read.

## Choices

**Where the index is.** A manifest must be rewritten, can disagree with its pieces, and needs a lock between agents. A file beside each piece doubles the uploads, and makes a list of ten hours 3,600 reads.
Neither was built. All that a list needs is in each piece's name, so it is one `ListObjects` that starts at the time asked for. Nothing is ever rewritten, and no two agents can make one name.

**Holes, and "not known".** A piece states the gap before it, and why. Only that, or a flaw in its own name, is ever called a hole. Whatever no piece accounts for is not known, so a piece that is late, expired or deleted cannot pass for a camera that was off.
A name has room for five flaws. A piece with any ends at the next keyframe, and a sixth widens the fifth.

**Crashes.** A fragment is appended and synced every 400 ms, with a `free` box after it that has the name so far and a checksum. Box lengths alone find a short file, but not a block that never landed.
The same checksum finds later damage. The test keeps a copy of only what was synced, names and bytes, and lists that before every sync: it never lacks a second.

**B-frames.** RTP has no decoding times. mediacommon can work them out for H.264 and H.265, but returns errors for streams that it does not expect, and a recorder may not refuse a frame.
Decoding times are instead the showing times, sorted, which needs nothing of the codec. A fragment ends only where no later frame can be shown earlier, unless the source has stalled.

**What the store has.** The agent keeps no record of that, since one would be wrong after the store lost its disk. Pieces go oldest first, so it asks for the newest that it sent, and searches back if that is missing.
That is one `HEAD` a piece. A piece deleted from the middle is found only before its local copy goes, or by `recording upload`.

**Clips** are cut in memory, so that their checksum can be in a header and a relay needs no disk. That is why they have a limit.

**The tests' store** is Versity's gateway, which checks signatures and sums, and builds in 110 core-seconds. MinIO's server is under the AGPL.

## Wrong guesses

- A piece was first dated by the quickest arrival so far, until it was finished. ffmpeg empties its encoder as it ends, so the last frames come early: a listed start moved by 149 ms, and an unbroken stream became two takes that overlapped by 320 ms.
  Now a connection's time is settled in 2 s, and then only slews.
- Clips with B-frames stated a length two frames short. The library takes the edit list's offset from it.
- A web page that answers 200 to anything passed for a store that had confirmed a piece, as far as the S3 library's `PutObject` is concerned. An answer must have an `ETag`.

## Times

The whole command, five runs each, in milliseconds. Relay, store and command shared two cores, on loopback, with files in the page cache. Starting the command takes about 30.
The first two are 96×64 at 200 kbps. The last is the same pictures, padded to 8 Mbps.

| recording | from | list of all | still | clip of 30 s |
|---|---|--:|--:|--:|
| a minute | a relay and S3 | 36–43 | 200–225 | 65–117 |
| ten hours, 3,600 pieces | a relay and S3 | 316–367 | 188–252 | 69–82 |
| a minute at 8 Mbps | a relay and S3 | 34–46 | 290–325 | 745–792 |
| a minute | its directory | 31–38 | 181–200 | 58–63 |
| ten hours | its directory | 120–130 | 193–231 | 60–71 |
| a minute at 8 Mbps | its directory | 33–37 | 189–248 | 173–199 |

The clip at 8 Mbps reads 40 MB, so the relay's limit of 64 MiB a second is most of its time. One of 59 minutes, 85 MB, took 2.2 to 2.3 s.
Sixteen clients that asked for large clips without pause got 1.6 GB, and 11 refusals in 50. The relay peaked at 436 MB, and a live viewer beside them had no gap of over 200 ms.
