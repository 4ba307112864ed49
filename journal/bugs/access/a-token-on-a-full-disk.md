# `token` reported success on a full disk

Found by a tester of the operator's tools.

**How it showed.** `token >/dev/full` exited 0, so a job that renews a token file would leave it empty and say nothing.

**The cause.** The write's error was ignored.

**The fix.** It is the command's error, for `token secret` too.

**The cost.** None.

**The test.** `TestATokenThatCannotBeWrittenIsAnError` fails without it.
