# Three set-ups failed as they were shipped

**Found by** an independent test, and a review. The chart's transcoders did not start if the authority needed a binding. The cloud-init file failed if given the line of `SHA256SUMS` that it asks for. The unit and the Compose file killed a relay at 30 s, though its stop can take 34.

**Cause.** Transcoders had the gateways' whole Secret and no `--acme`. The file `site` was run by the shell as it was written. The times counted only the drain.

**Fix.** The chart blanks the binding for transcoders. The set-up quotes each bare value before it reads the file. Both times are 40 s.

**Test.** `TestOnlyTranscodersAreSparedTheAuthoritysBinding`, `TestNothingKillsARelayBeforeItsLongestStop`. The test of cloud-init now fills in the whole line, and a URL with an `&`.

**Cost.** None.
