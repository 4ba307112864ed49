# A token for NATS reached the log

Found by a tester.

**How it showed.** With `--nats nats://TOKEN@host`, a restart of NATS logged the whole URL. Whoever can use NATS can pose as a relay.

**The cause.** The URL was redacted as URLs usually are, which hides a password. A token stands in the user's place.

**The fix.** The log has the server's address alone. The tester's script then found no token.

**The test.** `TestATokenForNATSDoesNotReachTheLog`.

**The cost.** The line has an address where it had a URL. **Change a token that may be in old logs.**

**A tester of the fix** found that a token with `/`, `?` or `#` passed for a host, and so was looked up and logged in part. Such an address, which never worked, is now refused: `TestATokenThatWouldPassForAHostIsRefused`.

**Another** found that a token with a comma was still split there, and its first part looked up and logged. A list is now refused if a name with no port and no `@` is followed by an address with `@` and no scheme: `TestATokenWithACommaIsRefusedButAListIsNot`.
The cost is that a true list of that shape, such as `nats://a,TOKEN@b`, must now give the second its scheme. A token with a colon before its last comma can still pass for a host and a port: `TestATokenWithAColonAndACommaIsRefused` is expected to fail.

Another tester found that an empty entry of a list was then taken for the start of a token. It no longer is: `TestAnEmptyEntryOfAListIsNoPartOfAToken`.
