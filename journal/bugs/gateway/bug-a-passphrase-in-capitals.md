# A stream key in capitals was refused as an SRT passphrase

A lead from an independent test of the clients.

**How it showed.** The guide says that the case of a key's letters does not matter. With them in capitals as SRT's `passphrase`, the caller was refused.

**Cause.** A passphrase never crosses the network, so the gateway cannot read it in any case. It can only try one, and tried the key as it was printed.

**Fix.** It also tries the letters in capitals. Mixed case would take up to two million tries, and the guide now says so.

**Test.** `TestAKeyInCapitalsServesAsAnSRTPassphrase`.

**Cost.** A wrong passphrase costs two derivations of a key, where it cost one.
