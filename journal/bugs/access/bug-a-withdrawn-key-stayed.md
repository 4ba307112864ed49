# A key that had left the JWKS stayed trusted

Found by an independent test of access.

**How it showed.** With only a key for encryption left, or beside one unreadable key, a withdrawn key went on working.

**Cause.** Such a set counted as a broken file, so the last good one stayed in force.

**Fix.** A set that parses is always adopted. Keys that cannot be used are passed over, with a warning, and members that a relay does not need are not read.

**Tests.** `TestAKeySetThatParsesWithdrawsWhateverItLacks`, `TestOneOddKeySpoilsNoOther`.
