# Sign-outs filled their list, and one that no other relay had heard looked complete

**Found by** an independent test of [the fix for signing out](a-sign-out-held-at-one-address.md).

**How it showed.** After 10,000 sign-outs, nobody could sign out for up to 30 days. After a rollback with such a list, an operator could revoke nothing.
And a sign-out at a relay that was cut off from its peers ended as usual, though the next person was signed in as the first at another relay.

**Cause.** The list refused a sign-out once it was full, and the last release counts sign-outs with its revocations. The page took every 200 for the end, and ignored `confirmed`.

**Fix.** A list keeps the latest 8,000 sign-outs, by a rule that depends on no order of merging, and refuses none. That leaves the last release 2,000 places. Each counts as expired, so that release drops it a day later if it needs the room.
If the first relay does not confirm a sign-out, the page tells every relay itself, and then names those that did not answer. The first try asked only the relays that the page knew, which on plain HTTP is its own, so the relay's answer now lists those that it did not reach. If a provider ignores `prompt=login`, the page says what to do.

Keeping more was rejected: every relay encodes and saves the whole list at each change. Exempting sign-outs from the list's horizon was too, since the last release would then compute another digest, and take its file for damaged.

**Tests.** `TestTheLatestSignOutsAreKeptAndTakeNoRoomFromAnOperator`, which replaces the test of the old limit,, `TestASignOutNamesARelayThatThePageMayNotDial` and `TestASignOutThatItsRelayCannotConfirmIsTakenToEachOtherAndTheSilentAreNamed`.

**Cost.** A sign-out is forgotten after 8,000 later ones, which is half a day if 18,000 people sign out daily. Its sign-in then works again at any address that has not been opened since.
