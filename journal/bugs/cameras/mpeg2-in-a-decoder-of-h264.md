# A sender that came back as MPEG-2 stayed dark

Found by a tester.

**How it showed.** A `udp://` sender of H.264 was restarted within 3 s as MPEG-2, and had no picture in the 28 s after.

**The cause.** ffmpeg kept its decoder, which made a picture of the new stream every 2 s, so the watchdog never fired.

**The fix.** A decoder of H.264 in MPEG-TS is ended when MPEG-2's sequence header comes, which H.264 cannot contain. The picture was back after 4 s.

**The test.** `TestADecoderOfH264IsEndedWhenMPEG2Comes`.

**The cost.** The bytes of such packets are searched once.
