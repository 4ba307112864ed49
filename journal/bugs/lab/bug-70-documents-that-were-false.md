# Documents that were false, or had been weakened (partly open)

Found by the audit of tests and documents.

**How it showed.** The documents were read against what real processes did. Some claims were false, and some had been softened after a failing run.

**Cause.** A miss was written into the promise, and not beside it.

**Fix.** The README has a section of known issues, each with a test that is expected to fail, and says again that a failover can take over 3 s. Where a promise is still broken it stays stated,
with a link there: crowds without NATS, the time to find that UDP is blocked, and players without feedback. The known misses have today's figures for TCP, joins and `rfc8867/5.6`.

**What is left.** The README's measurements are older than the fixes, and say so. [The list of promises](../../../docs/promise-list.md) has a verdict for most, but the documents have not been reread against it.

**Test.** `TestEveryExpectedFailureIsAKnownIssue` keeps the list and the marks the same.
