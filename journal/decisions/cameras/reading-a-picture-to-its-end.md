# Reading a picture to its end

**The problem.** [A picture that lost a part](../../bugs/cameras/a-picture-that-lost-a-part.md) where nothing counts packets was decoded with no error, and shown.
Its own bits nearly always tell: a slice must end just where its bytes do, and the slices must hold just the picture's blocks.

## The options

| | Why not, or what it gave |
|---|---|
| ffmpeg's `-err_detect` | 0 of 10 in H.265, with 5.1 and 9 (the earlier entry) |
| mediacommon | It stops at the parameter sets. Its SPS of H.264 is used. That of H.265 refuses long-term pictures and sub-layers' levels, and its PPS has five fields |
| Go's `image/jpeg` | It passes over bytes before a marker, needs the tables that Motion JPEG leaves out, and makes pixels. It was not timed |
| A reader of syntax alone, `internal/camera/intact` | Chosen. It has no motion vectors, transforms or reference pictures. Only H.265's intra modes must be derived, since they choose the order of coefficients |

The 3,680 numbers that start H.264's contexts are the standard's. They were not typed, but read from the installed libraries of openh264 and x264, which agree on each.

## What it gains

Streams of 320×240 lost three packets each at random places, and went through the agent's decoder from a pipe. This is in how many of 25 a picture passed for whole that was not the source's:

| The loss | Unchecked, 5.1 | Unchecked, 9 | Checked, either |
|---|--:|--:|--:|
| H.265, 1,400 bytes | 25 | 25 | 0 |
| H.265, sixteen packets of MPEG-TS | 25 | 25 | 0 |
| H.264's CABAC, 1,400 bytes | 8 | 7 | 0 |
| H.264's CAVLC, sixteen packets | 2 | 3 | 0 |
| JPEG, 1,400 bytes | 2 | 22 | 0 |

With the real programs, and H.265 over UDP that lost sixteen packets every 2 s, `watch` saved 52 garbled frames of 288 unchecked, and none of 212 checked.

The reader alone had 6,000 losses of 184, 1,400 or 2,944 bytes in each of six streams (`-losses 6000`). It missed none in two of H.265, in CABAC or in CAVLC.
In JPEG it missed 106, and with restart markers 260, all of 184 bytes. **A wrong guess:** that this would be under one in a hundred.
Huffman's codes fall into step again, and a loss that is smaller than one unit of a noisy picture can leave the count of units as it was. The test requires that `image/jpeg` takes each such picture for valid.

## A whole keyframe that ffmpeg garbles

With every loss found, nine pictures still differed in two runs of three with CAVLC. They followed an IDR picture that had lost nothing, and differed by up to 204 levels, from the first pixel on.
Plain ffmpeg does the same, in 5.1 and 9, with or without `-ec 0`. It happened only after `corrupted macroblock`, an error within a residual, and not after a bad `mb_type`.
So the coefficients that were read before the error seem to stay in its buffer, to be added to the next macroblock that is transformed. Intra prediction then spreads them.

A new decoder would be sound, but drops a sender that pushes. Always waiting for the second keyframe doubles each outage, and proves nothing in a grey scene.
So the reader follows which of a macroblock's places have been transformed since broken CAVLC, and a picture that is the first to use one is withheld, and mends nothing.
As a rule that is the next picture, which was lost anyway. By itself this took those runs to 0 of 25.

## Healthy pictures

None was refused: 58 settings of x264, x265 and ffmpeg's JPEG, which the tests keep, and 115 public sample streams, which they do not (`-samples`).
Many of those are the standards' conformance streams, with field pictures, tiles, dependent slices, PCM and modified lists. Streams from openh264 and libjpeg-turbo passed too. No real camera was at hand.

- x264 sets the last padding bit of a CABAC slice at random, so those bits are not checked.
- Webcams are known to leave a few bytes before a marker, or to stop a few bits short. Forgiving that always would pass the losses that end so by chance.
  So it is forgiven once such pictures outnumber a stream's broken ones by two.
- An encoder that is wrong in some other way would be dark, where it had a picture. `--source-unchecked` is for that.

## What it costs

A picture of 1080p, on one core of a busy machine:

| | Mbps | ms |
|---|--:|--:|
| H.265 | 8.8 | 4.3 |
| H.265 with wavefronts | 9.6 | 4.7 |
| CABAC | 6.8 | 4.1 |
| CAVLC | 7.4 | 1.6 |
| JPEG | 25 | 2.0 |

It grows with the bits, so a keyframe costs several times that. For the arithmetic codes about half is the decoding of bins, each of which needs the one before.
It runs beside ffmpeg, on the copy of each packet, and a picture is judged only once its packet has been read.
This is the median wait for a picture of such H.265, in ms, in three alternate runs on two cores:

| ffmpeg | Unchecked | Checked |
|---|---|---|
| 5.1 | 14.8, 16.8, 16.3 | 20.4, 18.3, 19.2 |
| 9 | 17.1, 16.5, 17.0 | 18.1, 15.5, 16.8 |

So it is hidden with 9, which copies on a thread of its own, and adds about 3 ms with 5.1.

## What is left

Other codecs are not read. MPEG-2 and MPEG-4 had 300 losses through the agent, and one was shown: a cut keyframe of MPEG-4, with ffmpeg 9 on busy cores.
ffmpeg does complain of that one, and three more runs withheld it. So the complaint probably outran word of the packets before it, and the keyframe was taken to mend itself.

## The codecs that are not read

**A wrong guess:** that MPEG-2 and MPEG-4 were the weak ones, and that a stricter decoder would help. Noisy pictures of 320×240 lost 184, 1,400 or 2,944 bytes from their middle.
This is how often ffmpeg 5.1 gave a changed picture before any complaint that the agent heeds:

| | As the agent runs it | With every `-err_detect` flag and `-strict 1` |
|---|--:|--:|
| MPEG-1 | 10 of 1,500 | 10 |
| MPEG-2 | 1 of 1,500 | 1 |
| MPEG-4 | 4 of 1,500 | 4 |
| Sorenson's H.263 | 10 of 1,500 | 7 |
| VP8 | 150 of 150 | 150 |
| VP9 | 150 of 150 | 150 |

For the first four the decoder already reads to the end and counts blocks. What is left is mostly the smallest loss, whose codes fall into step again, as in JPEG: a limit.
No second decoder was asked whether those pictures are valid. AV1 did not decode in this rig.

VP8 and VP9 showed every loss. VP8's arithmetic code has no end to check, and a reader of VP9 or AV1 would need their motion vectors.
Nor can the agent tell an encoder from a media server that has numbered its packets anew. So a live picture that nothing can check is now withheld, unless with `--source-lossless`.
**The cost:** a healthy source in such a codec needs that flag. That holds in a pipe too, whose writer may only be copying what reached it by RTP.
At first the rule also darkened FFV1, HuffYUV, Ut Video and ProRes in a pipe, though no such writer can have had them in datagrams. They and their like are exempt.

The reader used to give up for good once FLV had sent any further header, even the same one. Now it keeps the first. If the settings have really changed, and no keyframe repeats them,
the pictures read as broken and are withheld, until a new connection brings the header. ffmpeg gives it to no output that we read, so a pipe stays dark.
