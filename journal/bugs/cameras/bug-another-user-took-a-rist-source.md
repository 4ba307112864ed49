# Another user of the machine could take a RIST source

Found by a review of the security page.

**How it showed.** On the real programs, a process of the user `nobody` bound the loopback port on which ffmpeg listened, and the picture stopped. librist sets `SO_REUSEADDR` there. Where ffmpeg called the tap instead, whoever called first was taken for it.

**Cause.** Neither port said whose the other end was.

**Fix.** ffmpeg calls the tap whichever way the source does, since RIST's main profile is the same from both ends. A caller's port cannot be shared, and librist ignores what comes to it from elsewhere: 0 frames, against 106 from the tap. On Linux the tap takes a caller only if the kernel lists its port as our own user's. The same process then disturbed nothing, also as ffmpeg restarted. A sender that began 40 s late, one that restarted, and multicast all played.

**Tests.** `TestAnotherUserOfTheMachineCannotSpeakToARISTSource`, `TestAPortIsKnownByItsUser`, `TestNoPortOfARISTSourceThatCallsIsLeftToOthers`. The first had a stranger with our own user's open socket, which nothing tells from ffmpeg's.

**Cost.** None was seen. Only librist 0.2.7 was tried.

**With a password.** Only a listener checks a caller's, so with `rist://@` and `username=` ffmpeg must listen. Linux lets a port be shared only if every socket on it allows that. So the tap keeps a socket there, which takes no datagrams, and withdraws its leave once ffmpeg has bound. It sends nothing until it has then seen that all the port's sockets, of IPv6 too, are our own user's. `TestNoPortOfARISTSourceThatCallsWithAPasswordIsLeftToOthers` shows it.

**Off Linux** the first caller was still believed. Windows reads no RIST, so that is macOS.

| Option | Outcome |
|---|---|
| A secret in librist's `cname=` | With `secret=` it is encrypted, so the tap would need RIST's ciphers. It would also replace the user's own |
| A socket pair | librist opens only UDP ports |
| The kernel's table, by `sysctl` | Its layout is private, and could not be tried here |
| **Ask `lsof`**, which comes with macOS | Chosen. The same code runs on Linux |

A caller is taken, and a listener is sent video, only once `lsof` lists its port as our own user's. A look takes some tens of milliseconds, so one serves to turn callers away for 100 ms. `TestOffLinuxAnotherUserCannotSpeakToARISTSource` runs that code. It has not been run on macOS itself.

**What is left.** One who binds that port in the moment before it is shut gets no video, but keeps it from that ffmpeg.
