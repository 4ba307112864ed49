# A sender in another format lost its first seconds over UDP

Found by an independent test of the connectors.

**How it showed.** A second flight came to the port with another payload type or codec. Its first 90 to 120 frames were in no clip, keyframes included, and the exit status was 0.

**The cause.** A stream's format was fixed by its first datagrams. Others were skipped until the decoder had waited 3 s, and the port was opened again.

**The fix.** What is not the present sender's is kept, from when that was last heard (`ingest/succession.go`). If it proves to be video, and the present sender stays silent for 3 s, the stream ends. The next takes over the open socket and those datagrams, each with its own time of arrival.

Changing at once was not built: a stray sender would then take the port between two pictures, and be shown as this camera.

**The test.** `TestASenderInAnotherFormatTakesOverAPortWithAllThatItHasSent` has 25 pairs of formats, at once and after a silence, and a stray sender. The case that showed it now has 480 frames of 480.

**The cost.** Up to 40 MiB while another sender waits. If the agent is stopped within those 3 s, that sender has not become the source, and is not recorded.
