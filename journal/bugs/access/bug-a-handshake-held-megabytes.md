# A viewer's DTLS handshakes could take gigabytes

Found by reading what reaches the libraries' goroutines.

**How it showed.** On a real relay, 24 sessions of one viewer's token sent handshake messages of 100 KB that led nowhere. It grew by 163 MB in a few seconds. A token with no `sessions` may have 1,536 such at once.

**Cause.** Pion keeps up to 8 MB of messages and 2 MB of fragments for each connection. Our bound was on the rate of datagrams.

**Fix.** A connection is fed at most 256 KB of handshake records. The same run then took 11 MB. Alerts are not counted, so a goodbye is always heard.

**Test.** `TestWhatASessionCanMakeDTLSHoldIsBounded`.

**Cost.** None for an honest client, whose flights are a few kilobytes, and which has 10 s.
