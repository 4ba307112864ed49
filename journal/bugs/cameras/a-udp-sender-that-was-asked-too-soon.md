# A udp:// sender that was asked too soon

**How it showed.** The way back to a sender 330 ms away was down for its first 4 s. Its link was then never counted: frames of 443 ms were shown as 128.

Found by a tester of frames' ages.

**The cause.** [Its probes and pings](bug-31-rtsps-and-rtmps.md) went only in the first 2 s, so a passing cut was taken for a firewall.

**The fix** (`tap/udp.go`). They go on, ever less often, until three are answered. Pings stop when the probes do. `TestAUDPSenderIsTimedThoughTheWayBackWasDownAtFirst` fails without it. In the first case 91 frames are late where 678 were: about the 3 s until the first answer.

**The cost.** A sender behind a firewall gets a probe and a ping every 4 s. Until it answers, any sender is shown with its link uncounted, as the known issues say: here for up to 4 s and a round trip after the way back is mended.
