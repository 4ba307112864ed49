# Two tokens were one

Found by a tester of the operator's tools.

**How it showed.** Three viewers were each given a token of two sessions, from a loop, and the third was refused.

**Cause.** Tokens with the same flags that were made in one second were the same bytes, and so had one count.

**Fix.** Each has a random `jti`, which makes it 28 bytes longer.

**Test.** `TestTwoTokensWithOneGrantAreTwo`.

**Cost,** by reading and not measured. Those 28 bytes, in each request.
