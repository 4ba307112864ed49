# Sources with no timestamps are still misdated

**Found by** an independent test of sources. All four show at `b479c096` too, and the causes are from reading. **No fix has been tried.**

| Case | How it shows | Likely cause |
|---|---|---|
| Bare H.264 in blocks of 4 KiB; MJPEG once a second | Up to 5.6 s early in a minute, for 2.7 at `b479c096`, and then a false hole | Two uneven seconds pass for a faster rate. Each burst then passes for catching up, so the count is never drawn back |
| Ten frames a second behind a queue of 2 s | Up to 3 s late, with false holes | Those holes end the piece before its frames can be dated again |
| A stall of 3 s, with 100 ms of jitter | The same | One window that does not gain drops the count to the arrivals |
| An early pause at 90 frames a second | It is hidden, or listed elsewhere | Steps that short are taken for rushes |

`TestFramesThatComeInBurstsAreNotCountedEverEarlier` and `TestASlowCameraOnAThinLinkIsGivenNoHoles` show the first two, and are expected to fail.
