# `udp://` sources that went past the tap

**How it showed.** The link of a source that was multicast, or had a host's name, `reuse`, `connect` or `local_port` in its URL, added nothing to its pictures' age. Nor did that of a sender whose firewall dropped [the probes](bug-31-rtsps-and-rtmps.md).

Found by review.

**The cause.** The tap could bind only a plain port, and left any other to ffmpeg, which does not say who sends. And it had one way to time a sender.

**The fix.** The tap takes every `udp://` source. It looks names up, shares the port, hears only a connected peer, and joins a group: on the interface of `localaddr`, and for the `sources` given (`tap/binding.go`).
It binds the group's own address, so that it hears no other group on that port.
The sender is also pinged (`tap/echo.go`). That counts only while no probe is answered, since a NAT that passes a probe on answers a ping itself.

**The cost.** Three pings to each sender, where the system allows them. `local_port` and `reuse_socket` are heeded, though ffmpeg 5 ignores them in a URL.

**The tests.** `TestTheSenderOfAnyUDPSourceIsTimed`, `TestATapBindsAsAUDPSourcesOptionsSay` and `TestAUDPSenderWhoseFirewallPassesOnlyPingsIsTimed`.
Between two network namespaces, real ffmpeg was heard in groups of IPv4 and IPv6, in one for a single source, with `connect`, and behind a firewall.

**What is left.** Beyond a forwarder, or from a host that answers nothing, a far source sends the same as a near one that started later (`TestTheLinkOfAnyURLIsCounted`).
