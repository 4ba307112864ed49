# A renewal by plain HTTP was passed on

Found by a reading of the code.

**How it showed.** A token that had crossed a network unencrypted renewed a session, if that was on another relay.

**Cause.** The owner sees only how its peer called it.

**Fix.** The relay that is asked refuses it. From the same reading, `token keygen` syncs the private key, which no test shows.

**Tests.** `TestARenewalThatCameUnencryptedIsNotPassedOn`.
