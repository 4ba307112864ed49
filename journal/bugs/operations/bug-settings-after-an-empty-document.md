# Settings after an empty YAML document were ignored

Found by an independent test of the operator's tools.

**How it showed.** A config was joined from fragments, one of them only comments. The relay started without its `state-dir`, and a revoked token got 200.

**Cause.** The parser stops at two `---` in a row, with no error.

**Fix.** The lexer's tokens are parted at each marker, and parsed a document at a time.

**Test.** `TestNoSettingIsLostBehindAnEmptyDocument`.

**Cost.** None.
