# A key that was pasted twice was logged whole

Found by an independent test of clients.

**How it showed.** The gateway's log had a valid key.

**Cause.** All before the last hyphen passed for the camera's name.

**Fix.** Whatever could be a key within a refused name is cut short.

**Tests.** `TestAKeyThatIsPastedTwiceIsNotLoggedWhole`.
