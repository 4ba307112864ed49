# A stream that followed a container was read away

**Found by** an independent test of the clients.

**How it showed.** A pipe's writer sent FLV, and the next sent bare H.264. That was neither shown nor recorded, and the exit status was 0.

**Cause.** Only a header showed another writer. Anything else passed for sound, or for damage. Our own readers of FLV and MPEG-TS had the same fault, with any format but their own.

**A fix that was undone** took a picture's first bytes after a pause for a new stream. A container that stalls between a packet's header and its picture looks the same.

**Fix.** Package `framing` follows the lengths that chain the packets of FLV, MP4, Matroska, AVI, NUT, IVF, Ogg, YUV4MPEG and MPEG-TS. While the chain holds, no bytes are another's, whatever they look like.
Where it breaks on the start of a stream, that is the next writer's. If a writer was killed within a packet, or the link can lose bytes, three bursts in a row must also begin as bare pictures do, with no mark of the container among them.
If the chain stays broken and no start is found, another decoder is tried from there after 20 s or at the stop, and the recorder is told of a loss.

On the real programs, fifteen pairs of formats were run by pipe and TCP, with gaps of 0 to 5 s and killed writers. Each had every picture that could be decoded.

**Two more,** found by an independent test of the fix. FLV after MPEG-TS that ended within a packet was read away, since only its first burst begins a stream. Another container's header is now proof enough, once the chain breaks.
And MPEG-TS after a bare stream was garbled. Its tables after a pause now end that, as they do a container. `TestAContainerIsFoundAfterOneThatEndsWithinAPacket` and `TestOnlyAnotherStreamsStartEndsADecodersStream` show them.

**Found on the way.** ffmpeg reads a megabyte before it believes in bare MJPEG, so a thin one's first frames were recorded up to 3.9 s late. A recorded stream that begins as a JPEG now gets a probe of 64 kB: 0.01 s.

**Tests.** `TestAContainerIsFollowedToWhereAnotherStreamBegins`, `TestABareStreamThatFollowsAContainerEndsItsDecoders` and `TestAStreamWhoseStartCannotBeFoundIsToldOfAsALoss`.

**Cost.** One more copy of each byte. A killed writer's last packet may be filled up with the next one's bytes, and is then listed as a loss.
