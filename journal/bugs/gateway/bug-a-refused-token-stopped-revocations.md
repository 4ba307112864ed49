# A gateway whose new token was refused heard of no revocation

Found by an independent test of the operator's tools.

**How it showed.** A gateway's token file was given a token of a key that the relays lacked, or was cut short. A pilot's key was then revoked, with exit status 0, and 20 s later that pilot was still shown.

**Cause.** Publishing fell back on the old token. The requests for the list always took the file's.

**Fix.** A relay that refuses the newest is asked with the last three that any has taken. An edge follows the list by the same code.

**Test.** `TestAFollowerWhoseNewTokenIsRefusedHearsByAnOlderOne`.

**Cost.** A request more each time, while the token is refused.
