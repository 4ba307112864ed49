# A far viewer's credit outlived a queue that crept

**Found by** a reading of the known limits. With `--max-asymmetry`, the way back shortened by 80 ms over 160 s while a queue toward the viewer grew as much. Frames were judged 24 ms younger than they were.

**Cause.** Every stamp is then what it would be between clocks that drift, so the rise was put down to drift, and the path's one test stood for good.

**Fix.** Padding can tell the two apart. What the least delay has risen by since the test, beyond jitter, comes off the credit until another test passes.
Taking the round trip anew at each renewal was tried first: under jitter and 700 ppm it voided the proof, and the credit ended at 0.

**Test.** `TestNoAgeIsStatedThatWasNotProved` now bounds the judged age too, at 10 ms.

**Cost.** Another test of 0.1 to 0.7 MB for each 10 to 30 ms that the clocks part. Over five minutes at 50, 200 and 700 ppm the credit was as before, and all padding came to 0.8, 1.4 and 3 MB, for 0.7.
