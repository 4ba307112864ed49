# While a peer is silent, ffmpeg by WHIP is dark for 10 to 12 s: still open

Found by an independent test of the cluster, in five runs of five.

**The cause.** A stock encoder's answer waits 500 ms for peers that are not heard, in case one knows of its backlog. `ffmpeg -re` is then that far behind its timestamps, and makes it up at a twentieth of its pace. Why its viewers are told that nothing is coming, and not that it is late, was not traced.

**No fix was tried.** The likely one is not to wait for a peer whose last questions have all failed. That wait guards against an age that is too low, so it needs the tests of backlogs across a healing cut first.

**The test.** `TestAStockEncodersAnswerDoesNotWaitForAPeerThatIsLongSilent`, which is expected to fail.
