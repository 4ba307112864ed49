# A source that sends in bursts was dark for its first 12 s

**Found by** an independent test of the connectors, as a lead. ffmpeg sends video every 128 ms beside sound of 8 kHz. The agent and the gateway showed nothing for 12 s, and the log said that it did not run in real time.

**Cause.** A second of video must arrive on the floor of its delays. Only a burst's last picture can, and it counted for one frame.

**Fix** (`backlog/floor.go`). It counts for its burst, up to the eighth of a second that one picture of a slow source does. The same sources were shown after 2.8 s.

**Test.** `TestASourceThatSendsInBurstsSoonKeepsPaceUnlessItIsCatchingUp`.

**Cost.** Such a source is proved by eight pictures, as one of eight a second is.
