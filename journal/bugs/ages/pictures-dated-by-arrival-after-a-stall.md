# After a stall, pictures with no timestamps passed for fresh

**Found by** `TestAPipeIsALiveSource/h264`, which understated an age once, on overloaded cores.

**How it showed.** Steady load did not repeat it: 262 runs passed on one core beside three busy loops. It takes two things, which a changing load can bring. A source must first lose its even rate, and then its decoder or its link must stall.
With one picture in nine left out, and the decoder stopped for 0.6 s, pictures were given as up to 500 ms too young. The first failure's log was not kept, so it may have had another cause.

**Cause.** Such a source is dated by its arrival. Only the first picture after a stall counted the wait, and a decoder's queue counted only after over a second of work.

**Fix.** The wait is handed on to each next picture, less what that has gained, until one comes at the source's own pace from a decoder that was seen waiting (`camera/catchup.go`). Stalls of 0.2 to 1.5 s now understate nothing.

**Test.** `TestPicturesThatAreDatedByTheirArrivalAreOlderForAStall`.

**Cost.** After a true pause, the next few pictures can be given as too old, or left out.
