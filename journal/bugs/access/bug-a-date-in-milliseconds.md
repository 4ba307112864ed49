# A date in milliseconds ended every relay

Found by an independent test of access.

**How it showed.** An edge whose token had `exp` or `iat` in milliseconds ended each relay that it dialled.

**Cause.** A beat carries the edge's pass. JSON refuses a year after 9999, the error was dropped, and the mesh sliced the empty message.

**Fix.** `token.describe` holds `exp` to the start of 9999. An `iat` out of range counts as missing, so that its name's revocation covers it. The mesh drops a message that could not be encoded.

**Tests.** `TestAPassCanBeEncodedWhateverItsDates`, `TestAMessageThatCouldNotBeEncodedEndsNoRelay`.
