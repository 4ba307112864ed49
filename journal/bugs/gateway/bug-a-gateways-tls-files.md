# A gateway read its TLS files by a rule of its own

Found by an independent test of bad input.

**How it showed.** It took a chain that was cut off, and refused files with a byte-order mark.

**Cause.** It called `tls.LoadX509KeyPair`.

**Fix.** It shares `textfile.Read` and `textfile.KeyPair` with the relay.

**Tests.** `TestTLSFilesAreReadAsARelayReadsThem`.
