# A withdrawal and a revocation were overwritten

**Found by** an independent test. A second `DELETE` replaced who had withdrawn a finding or revoked a link, and when.

**Cause.** Both wrote new bytes under the old key, so that a write which an earlier relay had not flushed became safe.

**Fix.** `Store.PutOnce`. A directory links the new file into place and flushes the name that is there. A bucket lists the key, and then writes with `If-None-Match`. A revocation has 6 s for each of its two steps, so a store that is slow enough only just to keep a link working can end it too.

**Test.** `TestAnObjectThatIsPutOnceIsNeverReplaced`, `TestASecondRevocationChangesNothing`, `TestASecondWithdrawalChangesNothing`. The stores in memory of both packages' tests gained the method.

**Cost.** One more listing for each. At a store without conditional writes, the later of two first requests at the same moment prevails.
