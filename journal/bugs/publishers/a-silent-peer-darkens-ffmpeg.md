# While a peer was silent, ffmpeg by WHIP was dark for 10 to 12 s

**Found by** an independent test of the cluster, in five runs of five.

**Cause.** A stock encoder's answer waited 500 ms for peers that are not heard, in case one knew of its backlog. `ffmpeg -re` is then that far behind its timestamps, and makes it up at a twentieth of its pace.

**Fix.** Such peers are asked at every beat anyway. The answer does not wait for one that has been asked in vain for 500 ms already (`relay/audit.go`). It is still asked, and its word counts when it comes. On real processes, encoders that began 2.6, 3.2 and 8 s into a cut were dark for over 10 s before, and for under a second after.

**Test.** `TestAStockEncodersAnswerDoesNotWaitForAPeerThatIsLongSilent`.

**Cost, and what is left.** In the second after a cut heals, a backlog that only the far side knows can be missed for one question's round trip, as it was all through the cut. An encoder that calls in the second or so before a newly silent peer's first question is 500 ms old still waits.

**Why its viewers were told that nothing was coming.** A stream that runs faster than real time is not yet dated, so none of its layers is live, and it has no standing backlog to report as lateness. Any slow answer showed that. It is now said to be behind by what it has made up (`TestAnEncoderThatIsStillCatchingUpIsSaidToBeBehind`).
