# Frames were dated after they came

**Found by:** an independent test of recording.

**How it showed.** After a queue at the start, frames were dated 1.4 s after their arrival. With B-frames, a pause misdated those around it.

**Cause.** The offset was fixed after 2 s, and then moved by 25 ms a piece. A B-frame over a second behind passed for a jump of the clock.

**Fix.** The open piece follows its quickest frame if it is the first, or is out by over 250 ms. A frame between the last two newest is no jump.

**Tests.** `TestNoFrameIsDatedLongAfterItArrived`, `TestBFramesKeepTheirTimesAcrossAPause`.

**Cost.** Finished pieces keep their dates, so a late correction makes two takes overlap.
