# Files that a decoder misreads are fed to it as units

## The problem

Two wrong pictures were left, both in files. With ffmpeg 5.1, H.264 whose keyframes alone are marked to be turned flipped at each keyframe. In a file that was joined from several, a part that names no colour matrix kept that of another part, up to 15 levels off.

They had one cause. ffmpeg's decoders remember too little of an orientation, and too much of colours. A stream's units pass through `decode.Explicit`, which writes both into every picture and header. A file's units did not, since its decoder opens it.

## Options

Only the chosen one was built. The others were judged by reading, and by trying ffmpeg's commands.

| | Why not |
|---|---|
| Bitstream filters in the decoder's own ffmpeg | 5.1 has none on an input, and `h264_metadata` cannot write a matrix only where there is none |
| Correct the pictures after decoding | Nothing in a decoded picture says that its colours were inherited |
| Feed every file as units | A decoder that is fed cannot be emptied at a loop, so a file that was cut from open groups would be garbled or pause at each. Every file would need a second ffmpeg, and rare codecs lose their side data on the way |
| Survey the whole file before it plays | A flight of some gigabytes on a memory card would start a minute late |
| **Survey it beside the decoder, with a head start of 3 s of video, and feed it only if that matters** | Chosen. Ordinary files play just as before |

A file needs rewriting if any picture has a mark, or if two of its keyframes differ in what they leave unsaid of their colours. `ffmpeg -c copy` then gives its packets, `ingest` makes units of them, and Go loops them.

## What the tests found on the way

| Found | Fix |
|---|---|
| MP4 and FLV keep a new header beside the packets. `-f data` drops it, and 5.1's `h264_mp4toannexb` ignores it | For those, the packets come in FLV's tags, since that muxer writes each new header |
| The colours that ffmpeg reports for a container are those of its first SPS, so they would have been written into the other parts | The container's colours count only if the first header names none |
| ffmpeg 9 fails on a picture that has both a container's rotation and a mark | The container's rotation is written as a mark, which any real mark replaces. A piped MP4 with both had been turned twice |
| ffmpeg 9 keeps the last turn after the marks end, after a cancellation, and after a mark of zero. That hit streams too | A mark of 1/65,536 of a turn, which it rounds to none |
| ffmpeg 9 gives the last two pictures of an unnamed part of H.265 the next part's colours | H.265's SPS names them too. So do MPEG-2's and MPEG-4's headers |
| In MPEG-TS a mark after the slices costs the next packet its PTS | A container that ffmpeg must parse is fed with decoding timestamps |

A keyframe's mark can come with the next picture. A stream's first keyframe now waits for that picture, unless the stream has shown that it has no marks. So does a keyframe that lacks the mark of the one before, which also ends a turn on time.

## Costs

- A file's first picture waits for one more ffmpeg to start, and the file is read once more.
- A rewritten file that begins with no IDR picture has a new decoder for each pass.
- A stream whose marks come late has each keyframe one frame later.
