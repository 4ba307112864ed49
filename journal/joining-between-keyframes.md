# Joining a stream between keyframes took up to 70 s

Found by a tester of the clients.

**How it showed.** An agent that joined running MPEG-TS with a keyframe every 8 or 10 s had its first picture after up to 70 s.

**The cause.** ffmpeg probes for half a second. With no keyframe in that time it knows no size, and the outputs that copy the packets refuse to start. The agent then waited for up to 2 s, deaf, and tried again.

**The fix.** After that failure it connects again at once, with a probe of up to 15 s that ends at the keyframe. MPEG-TS needs `-scan_all_pmts 0` for it to end, and other formats refuse that, so they take a third try.
A long probe is not the first choice, since a stream that names sound and sends none takes all of it.
An agent that waits for a `udp://` sender also no longer starts ffmpeg again every 20 s, which could lose the sender's first packet.

**The cost.** A keyframe can still fall in the moment between two tries, and the picture then waits for the next. The probe may keep 100 MB.

**The test.** `TestAStreamThatIsJoinedBetweenKeyframesIsShownFromTheNext` fails without the fix.
