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

Found by a tester of the camera's sources. The long probe took all its 15 s for the sound, so a join that missed a keyframe took 18 to 44 s.

ffmpeg warns that it found no sound, and its warnings now come by a pipe of their own (`mute.go`). Such a stream gets probes of 2 s, end to end, twenty before a long one is tried.
Joins took 2 to 5 s with a keyframe every 2 s, 2 to 11 s with one every 4 s, and 9 to 10.4 s with one every 10 s, but for one of six that took 20 s. The cost is more moments between tries, and a new connection for each.
`TestAStreamThatNamesSoundAndSendsNoneIsJoinedWithShortProbes` fails without it.
So does `TestSoundThatNeverComesDoesNotDelayAJoinOverUDP`. A first fix gave every `udp://` source probes of 3 s, with sound or without, and helped no other.

A source that pushes over a connection keeps the long probe, since each try hangs up on it. A server that begins each connection from the same place gains nothing, and is called twenty times more. `TestSoundThatNeverComesDoesNotDelayAJoinOverAConnection` is expected to fail.

A tester of that mend found the same wait for a second video stream that is named and silent: 18 s, where it had been 4. That gets the short probes too, and takes 5 s (`TestAnyOtherStreamThatNeverComesGetsShortProbes`).
