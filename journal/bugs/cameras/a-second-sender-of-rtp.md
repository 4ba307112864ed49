# A second sender of RTP displaced a camera that was still sending

**Found by** an independent test. A second camera was pointed at an `rtp://` port for 6 s. It was shown and recorded under the first one's name, the first one's 194 frames were dropped, and the log said nothing.

**Cause.** A port was kept only against a sender of another format. Seventeen packets in a row from another SSRC passed for a loss and a restart.

**Fix.** A port keeps to one SSRC. Another's packets wait until the first has been silent for 300 ms, or twice its usual pause, and are then all read. If the first speaks meanwhile, they are a further video, which the log names, and from then on it takes 3 s of silence. Waiting 3 s at once would have darkened every sender that restarts.

**Test.** `TestAPortKeepsToOneSenderOfRTPUntilThatHasStopped`.

The first fix went by the longest pause, and gave the packets that had waited one time of arrival. An independent test found that one stall then darkened each later restart for 3 s, and misdated a flight by 2 s (`TestOneStallDoesNotHoldUpAnRTPSendersRestart`). It also saw that the second sender could take the port as the first restarted, so a new SSRC now goes before one that has run beside the video (`TestAnRTPSenderThatRestartsKeepsItsPortFromOneThatRanBesideIt`).

**Cost, and what is left.** A sender that restarts at once is shown up to 300 ms later. Two senders of bare MPEG-TS to one port are still mixed, which shows as a loss.
