# A picture that lost a part, and decoded with no error

**The problem.** [A picture is damaged until it is proved whole](../../decisions/cameras/damaged-until-proved-whole.md), but with a third cut out of an H.265 slice, ffmpeg says nothing and the damage was shown.

## What evidence there is

Ten pictures of x265 at 320×240 were spoilt, one at a time. This is how often ffmpeg logged a warning, on one thread:

| The loss, and what might show it | 5.1 | 9 | Used |
|---|--:|--:|---|
| A slice's middle third, or its second half, with `-err_detect` at its strictest | 0 | 0 | |
| The middle third, with an MD5 in SEI and `-err_detect crccheck` | 10 | 10 | Now. Only a stream that has one pays for it |
| The same with SEI's CRC, or its checksum | 0 | 0 | |
| The same with wavefronts, whose entry points bound the slice's length | 0 | 1 | On several threads, so from the second connection |
| The first slice of two | 10 | 10 | Already |
| The second slice of two | 0 | 0 | A header says where a slice begins and not where it ends, so addresses do not show it |
| Half a slice, with `forbidden_zero_bit` set | 10 | 10 | Now, from the bytes. The log has the same words for any bad header, whether or not it is a slice's |

RTP's fragments have start and end bits, which a server that numbers packets anew leaves alone. The tap now follows them for H.265 in RTSP over TCP.
That shows the loss of a unit's first or last fragment. It does not show one from the middle, or a whole unit.

## Bare streams in datagrams

**A wrong guess:** that only H.265 needed this. With 1,472 bytes cut from within each of twenty pictures, the losses that we noticed were the same with both versions:

| H.264, CABAC | H.264, CAVLC | MPEG-2 | MPEG-4 | MJPEG |
|--:|--:|--:|--:|--:|
| 18 | 20 | 20 | 20 | 0 |

MJPEG's decoder did complain, in words that we did not heed. `error y= x=` now begins damage: 20 of 20 with 5.1, and 4 with 9. For the rest 9 says `overread`.
That is not heeded, for fear of darkening cameras whose every JPEG ends a few bits short; none was at hand to try.

A decoder's error is luck, and no proof. So every bare stream over UDP, SRT or RIST is withheld, and so is H.265 there in a container with a header. The log names MPEG-TS.
That darkens such a source even on a link that loses nothing, and some senders have no other format. So `--source-lossless` lets the operator vouch for the link.
libsrt does log what it gives up, but not where in the stream, so a keyframe from before the loss could be taken to mend it.

## What was left

[A reader of our own](../../decisions/cameras/reading-a-picture-to-its-end.md) has since closed these.

- A part that was lost before the last server, with none of those signs; and sixteen packets of MPEG-TS from within one picture, whose count has four bits (0 warnings of 10).
  **This is no limit.** A decoder could nearly always tell, by checking that each slice ends where its bytes do and that the slices cover the picture. It takes a stricter ffmpeg, or a CABAC parser of our own.
- ffmpeg 5.1 checks an MD5 only once it has reached the picture's last block. If a slice stops short, the next picture is the first to be caught.
  At debug level it then leaves out `Decoded frame with POC`. That was not used, since it shows only slices that stop short.
- Reading entry points ourselves would cover the first connection of a stream with wavefronts. It needs the whole PPS and slice header, and helps no other stream.
