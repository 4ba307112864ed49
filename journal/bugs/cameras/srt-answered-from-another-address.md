# SRT could not be called at a host's second address

Found by a tester.

**How it showed.** With `--listen srt://0.0.0.0:PORT`, a caller of 127.0.0.2 gave up, and one of 127.0.0.1 had a picture.

**The cause.** The tap answered from the address that the routes chose, and a caller hears only the one that it called.

**The fix.** It answers from the address to which the source's last datagram was sent, where the system tells that. Both callers then had the same picture. It was run only on Linux, with IPv4 callers.

**The test.** `TestAnSRTCallerIsAnsweredFromTheAddressThatItCalled`.

**The cost.** None that was measured.
