# Keys from a pipe were revoked after 4 s

Found by a tester of the operator's tools.

**How it showed.** `relay --keys <(cat a.pub)` admitted clients, and then nobody.

**The cause.** The pipe was read again, and seemed to have been emptied.

**The fix.** A pipe is read once.

**The cost.** Such keys cannot be rotated without a restart.

**The test.** `TestAPipeIsReadOnlyOnce` fails without it.

**A fault of that fix,** found by another tester: a key from a pipe kept its certificate's file from being read again too. Each path is now judged alone, and `TestAFileIsFollowedBesideAPipe` fails without that.
