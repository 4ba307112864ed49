# A `udp://` camera showed another camera's pictures

**Found by** an independent test of the connectors. With two radios on one machine and one port, the viewer of one drone got 598 pictures of the other.

**Cause.** The URL's host was ignored, as ffmpeg ignores it, and every address was bound.

**Fix.** A host that is one of this machine's addresses is the only one that is bound.

**Tests.** `TestUDPThatIsSentToAnotherAddressIsAnotherCameras`.

**Cost, and what is left.** Such a URL hears no broadcasts. A host that is not ours may be the sender's, or a NAT's, so it binds every address. `localaddr=` waits for an interface that is absent.
