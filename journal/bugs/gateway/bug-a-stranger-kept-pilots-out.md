# A stranger's connections kept pilots out

Found by a review of the security page.

**How it showed.** With no key, 64 connections to an agent's port, or 512 to a gateway's, ended a pilot's handshake, even if each hung up at once.

**Cause.** Each new connection ended the one that had come so many before it, whoever had made that.

**Fix.** Only connections that are still waiting count, and the network that holds most gives way, as on a relay's ports.

**Tests.** `TestAStrangersFloodEndsNoPilotsHandshake`.
