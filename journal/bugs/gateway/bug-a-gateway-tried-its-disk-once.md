# A gateway opened its list of revoked keys once, and waited for that without end

Found by an independent test of the operator's tools.

**How it showed.** With its disk mounted 3 s late, it saved no key for the whole run, and after a restart recorded a revoked pilot. With its disk stalled, it never listened.

**Cause.** The list was opened before the ports, as a relay's is, and an error was final.

**Fix.** The goroutine that saves the list also opens it, until that works. The start waits 2 s for its first try, and the door heeds what it finds later. A damaged list is kept aside.

**Test.** `TestAGatewayStartsWithoutItsDiskAndSavesRevokedKeysOnceItCan`.

**Cost.** Until the disk or a relay answers, a revoked pilot is recorded, and later set aside.
