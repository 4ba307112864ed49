# A relay that named only itself never started

**Found by** an independent test. With an empty `--state-dir`, and `--peers` set to its own `--url`, it waited for good, and its log said to start others that did not exist.

**Cause.** A relay that finds itself alone starts only if it has caught up once before.

**Fix.** Only the log, which now says to leave `--peers` out or to create `start-empty`. No rule of starting is right. The first fix let such a relay start after 5 s, and another independent test showed the hole: where all relays name only the first, that one comes back with an empty disk, hears nobody during a pause or a cut, and admits revoked tokens. It has the same settings, disk and packets as the new lone relay, so a longer wait would only move the hole. Refusing the setting at the start would stop those clusters. The fix was undone, since a wait that says what to do is the lesser fault.

**Test.** `TestANewRelayWhosePeersNameOnlyItselfSaysHowToStartIt`.

**Cost.** Such a relay needs the operator once.
