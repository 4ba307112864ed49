# The large segments that a waking relay sent to viewers who had left

**The doubt.** A check of real processes takes any TLS segment of 1 kB or more for video. It found seven that a relay sent, within 135 ms of waking from a pause, to a WebSocket viewer who had moved to another relay. That would break the promise of one feed.

**What we did.** We had the relays log their TLS keys, kept every segment that they sent to viewers, and decrypted them. Ten WebSocket viewers on links of 0.6 and 2.5 Mbps, some lossy, had their relay paused 14 times, for 1.5 to 7 s.

| In the 1.5 s after a waking, to viewers who had left | |
|---|--:|
| Cases | 140 |
| Segments | 290 |
| Of 1 kB or more | 90 |
| Pongs, Names and other control messages in them | 1,441, 813 and 154 |
| Video, repairs or padding | 0 |
| Records that could not be decrypted | 0 |

**So they are not video.** Before a viewer leaves a silent relay it pings it many times. The relay answers each of those on waking, and up to 23 answers share a segment. The same decrypter found the video of every viewer's active relay, which is how it knew who had left.
We also ran again one of the storms of faults in which the check had complained. It complained once, and that segment held 14 Pongs and 9 other control messages.

Nothing in the product was changed. The check's rule by size is wrong at a waking, and a check of this promise needs the keys, or no TLS.
