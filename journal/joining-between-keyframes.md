# Joining a stream between keyframes took up to 70 s

Found by a tester of the clients.

**How it showed.** An agent that joined running MPEG-TS with a keyframe every 8 or 10 s had its first picture after up to 70 s.

**The cause.** ffmpeg probes for half a second. With no keyframe in that time it knows no size, and the outputs that copy the packets refuse to start. The agent then waited for up to 2 s, deaf, and tried again.

**The fix.** After that failure it connects again at once, with a probe of up to 15 s that ends at the keyframe. MPEG-TS needs `-scan_all_pmts 0` for it to end, and other formats refuse that, so they take a third try.
A long probe is not the first choice, since a stream that names sound and sends none takes all of it.
An agent that waits for a `udp://` sender also no longer starts ffmpeg again every 20 s, which could lose the sender's first packet.

**The cost.** A keyframe can still fall in the moment between two tries, and the picture then waits for the next. The probe may keep 100 MB.

**The test.** `TestAStreamThatIsJoinedBetweenKeyframesIsShownFromTheNext` fails without the fix.

## A stream that names sound and sends none

Found by a tester of the camera's sources.

The long probe takes all its 15 s for such a stream, so a join that missed a keyframe took 18 to 44 s, where it had often taken 6. A `udp://` or `rtp://` source now gets up to five probes of 3 s instead.
With a keyframe every 2, 4 and 10 s, the slowest of three joins took 6.0, 8.0 and 11.5 s. `TestSoundThatNeverComesDoesNotDelayAJoinOverUDP` fails without that. The cost is more moments between two tries in which a keyframe can fall.

Other sources keep the long probe, since each try hangs up on them, and a server may begin each from the same place. `TestSoundThatNeverComesDoesNotDelayAJoinOverAConnection` is expected to fail.
